# Moves under storms, with loads of other shapes than that of `stress`.
# Each takes further options for its main load.

job_stress_counts() { move_under_storms storm_in_move --load counts --commit mixed "$@"; }

job_stress_fan_in() { move_under_storms storm_in_move --load fan-in --commit mixed "$@"; }

job_stress_fan_out() { move_under_storms storm_in_move --load fan-out --commit mixed "$@"; }

job_stress_hot() {
  servers_up spare
  start_beside "${steady_load[@]}" "$@" \
    --rate $((RATE / 10)) --producers 400 --topics 1 --partitions 1 --groups 1 --members 1 \
    --dormant-groups 0 --workers 1
  watch_storms storm_in_move "${steady_load[@]}" "$@" --rate $((RATE * 9 / 10))
  check_move load
  check_move beside
}

# Stock producers cannot be made to storm, so light ones do that beside them, on all CLIENT_CORES.
job_stress_stock() {
  servers_up spare
  start_beside "${steady_load[@]}" --scale 0.01 --warm-up 0s
  CLIENT_CORES=$STOCK_CORES watched storm_in_move --load depot "$@"
  check_move load
  check_move beside
}
