# The jobs that only Baton can run. Each takes further options for its load.

job_stress() { stress_move storm_in_move "$@"; }

job_stress_control() { stress_move storm_alone "$@"; }

storm_alone() { sleep 2 && touch "${storm_files[@]}" && fill_time; }

job_stress_kill() { stress_move kills_in_move "$@"; }

kills_in_move() { storm_in_move kill_until_released; }

job_stress_kill_control() { stress_move kills_alone "$@"; }

kills_alone() {
  sleep 2 && touch "${storm_files[@]}"
  { fill_time && echo "No move" >"$work/move-times"; } &
  kill_until_released
}

# stress_move STEPS BENCH_OPTION...
stress_move() {
  move_under_storms "$1" --load counts --commit mixed --churning-groups 200 --rewinding-groups 20 \
    --scheduled-percent 5 --distant-percent 1 --backlog "${BACKLOG_MB}MB" "${@:2}"
}

# move_under_storms STEPS BENCH_OPTION...
move_under_storms() {
  servers_up spare
  watch_storms "$@"
  check_move load
}

# Takes the clusters in turn, and kills at least one node of each.
kill_until_released() {
  local kills=0 node since times=()
  while ((kills < 2)) || [[ ! -s $work/move-times ]]; do
    node=$((kills % 2 ? 2001 + kills / 2 % NEW_NODES : 1001 + kills / 2 % OLD_NODES))
    kill_node "$node"
    since=$EPOCHREALTIME
    restart_node "$node"
    times+=("$(seconds_since "$since")")
    kills=$((kills + 1))
  done
  echo "Killed $kills nodes. Seconds from each start until renewed: ${times[*]:0:30}"
}

job_history() {
  require_disk_mb $((BACKLOG_MB * 6)) # Three copies in each cluster.
  servers_up spare
  start_backlog
  run_load control "$@"
  start_load move --planned "$@"
  begin move
  start_move old new --copy-rate "${COPY_MB_A_SECOND}MB"
  await_move
  local released_s
  released_s=$(seconds_since "$began")
  finish move
  copied_mb >"$work/copied-mb"
  ((status)) || switch_old_off
  finish backlog
  report control summary
  report move 'summary, timeline'
  jq -rs --argjson rate "$COPY_MB_A_SECOND" --argjson took "$released_s" '
    "The new nodes copied \(map(tostring) | join(", ")) MB. At \($rate) MB a second the busiest needs " +
    "\(max / $rate * 10 | round / 10) s, and the move took \($took) s, " +
    "\($took * $rate / ([max, 1] | max) * 100 | round / 100) times that"' "$work/copied-mb"
  report backlog '"The slow group had \(.counts.backlogUnread) messages unread after the source was off, and \(verdict)"'
  check_move move
}

# A line for each new node. They are far from equal if the zones are: a zone's only node takes everything.
copied_mb() {
  local config
  for config in "$work"/realm/new/*/node.properties; do admin /metrics "$config"; done |
    awk '/^baton_history_copied_bytes_total/ {printf "%d\n", $NF / 1e6}'
}

job_upgrade() {
  local options
  read -ra options <<<"$UPGRADE_OPTIONS"
  servers_up
  start_load load --planned "$@"
  begin load
  baton_local upgrade "$work/realm" --cluster old "${options[@]}" || status=1
  echo "The upgrade ended after $(seconds_since "$began") s"
  finish load
  report_waits load
  check_move load
}

job_outage() {
  servers_up
  watched leave_and_return --load counts --commit mixed "$@"
  check_move load
}

# The realm is as before when no partition is ailing or moving, and none has been handed over for 5 s.
leave_and_return() {
  local before now last=-1 settled
  before=$(handoffs_of_others)
  kill_node 1002
  sleep 8
  local returned=$EPOCHREALTIME
  restart_node 1002
  while now=$(handoffs_of_others) && ((now != last)); do
    await_status '.moving + .degraded == 0'
    last=$now settled=$(seconds_since "$returned")
    sleep 5
  done
  echo "As before $settled s after its start, with $((now - before)) handoffs by the other nodes"
}

handoffs_of_others() {
  local config
  for config in "$work"/realm/old/*/node.properties; do [[ $config == */1002/* ]] || admin /metrics "$config"; done |
    awk '/^baton_events_total{event="sealed"}/ {sum += $NF} END {printf "%d\n", sum}'
}

job_pending() {
  servers_up spare
  echo "Empty: $(memory_of "$(pid_of old/1001)")"
  start_load load --topics 4 --partitions 48 --producers 8 --groups 4 --lagging-groups 0 --warm-up 0s \
    --rate 100000 --min-value-bytes 100 --max-value-bytes 100 --distant-percent 99 "$@"
  begin load
  await_status ".scheduled >= $PENDING"
  finish load
  report load summary
  local accepted
  accepted=$(report load .counts.distant)
  await_status ".scheduled == $accepted"
  echo "With $accepted pending: $(memory_of "$(pid_of old/1001)")"
  move_there
  switch_old_off
  await_status ".scheduled == $accepted"
  echo "All still pending after the move. A new node: $(memory_of "$(pid_of new/2001)")"
}

# The many are past producers, which fill the partition's table and need no connection.
job_seal() {
  local past trip
  for past in 0 $((MANY_PRODUCERS - 10)); do
    servers_up spare
    start_load load --light --topics 1 --partitions 1 --producers 10 --past-producers "$past" \
      --groups 1 --members 1 --lagging-groups 0 --static-percent 0 --assign-percent 0 --planned "$@"
    begin load
    all_metrics >"$work/metrics"
    for ((trip = 0; trip < ROUND_TRIPS; trip++)); do
      start_move old new --topics 'bench-*' && await_move
      start_move new old --topics 'bench-*' && await_move
    done >"$work/move-times"
    finish load
    grep FAILED "$work/move-times" || true
    report load summary
    echo "  With $((past + 10)) producers: $(seal_to_open)"
    servers_down
    rm -rf "$work/realm"
  done
}

# Sums the nodes' histograms, whose buckets are cumulative, less what they held before the moves.
seal_to_open() {
  all_metrics | awk -F'[" ]' '
    /^baton_seal_to_open_seconds_bucket/ { if (!($2 in within)) bounds[++buckets] = $2; within[$2] += sign * $NF }
    /^baton_seal_to_open_seconds_sum/ { sum += sign * $NF }
    END {
      count = within["+Inf"]
      printf "%d handoffs, seal to open %.1f ms on average;", count, 1000 * sum / count
      for (n = 1; n <= buckets; n++) {
        more = within[bounds[n]] - within[bounds[n - 1]]
        if (more) printf " %d up to %g ms", more, 1000 * bounds[n]
      }
    }' sign=-1 "$work/metrics" sign=1 -
}
