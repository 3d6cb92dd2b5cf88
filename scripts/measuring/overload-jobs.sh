# The jobs that take CPU, disk or packets from Baton's nodes, or ask too much of them.
# Each takes further options for its load.

calm_seconds=10
overload_seconds=30

# A twentieth of the counts, which suits three nodes.
steady_load=(--load counts --scale 0.05 --commit mixed)

job_recover_load() { time_recovery load "$@"; }

job_recover_cpu() { time_recovery cpu "$@"; }

job_recover_disk() { time_recovery disk "$@"; }

job_recover_packets() { time_recovery packets "$@"; }

# time_recovery load|RESOURCE BENCH_OPTION...
time_recovery() {
  local cause=$1 rate surge=1 load recovery
  load=("${steady_load[@]}" --workers "$(taskset -c "$CLIENT_CORES" nproc)" "${@:2}")
  last_words=print_result
  [[ $cause == load ]] || prepare_rations "$cause"
  rate=$(steady_rate "${@:2}")
  [[ $FITS ]] || find_what_fits "${load[@]}"
  ((FITS * 10 >= rate * 12)) || fail "only $FITS messages a second fit, which leaves no room to catch up at $rate: lower --rate"
  if [[ $cause == load ]]; then
    surge=$(calc "2 * $FITS / $rate")
    load+=(--surge-at "${calm_seconds}s" --surge-for "${overload_seconds}s" --surge-factor "$surge")
  fi
  servers_anew
  watched overload_and_wait "${load[@]}"
  recovery=$(report load "recovery($calm_seconds; $overload_seconds; $surge; $FITS) | tojson")
  finding=$(jq -r -L scripts/measuring 'include "report"; recovery_text' <<<"$recovery")
  [[ $(jq ".overloaded and .lateSeconds != null and .lateSeconds <= $MAX_RECOVERY_SECONDS" <<<"$recovery") == true ]] || status=1
}

# The rate that these options give to steady_load.
steady_rate() {
  local scale=0.05 rate=
  while (($#)); do
    case $1 in
      --scale) scale=$2 ;;
      --rate) rate=$2 ;;
    esac
    shift
  done
  calc "${rate:-100000 * $scale} | round"
}

# Sets FITS to what the realm carries while each producer always has a message under way.
find_what_fits() {
  servers_up
  start_load peak "$@" --pipeline 1 --warm-up 20s --drain-limit 1s \
    --rate $((60000 * $(taskset -c "$CLIENT_CORES" nproc)))
  begin peak
  sleep 10
  status=0 finish_within=60 finish peak
  FITS=$(report peak .traffic.achievedPerSecond)
  echo "$FITS messages a second fit. FITS=$FITS skips this step."
}

# It waits as long as the largest possible backlog would take, and then some.
overload_and_wait() {
  local amount backlog=$((overload_seconds * rate))
  [[ $cause == load ]] || meter "$cause"
  sleep_until "$calm_seconds"
  if [[ $cause == load ]]; then
    backlog=$((overload_seconds * FITS))
    sleep_until $((calm_seconds + overload_seconds))
  else
    amount=$(($(use_per_second "$cause") * RATION_PERCENT / 100))
    mapfile -t nodes < <(nodes_of old)
    ration "$cause" "$amount" "${nodes[@]}"
    meter "$cause"
    sleep_until $((calm_seconds + overload_seconds))
    echo "Each node was given $(in_units "$cause" "$amount"), and used $(in_units "$cause" "$(use_per_second "$cause")")"
    end_rations "$cause"
  fi
  sleep $((backlog / (FITS - rate) + MAX_RECOVERY_SECONDS + 15))
}

job_share_packets() {
  prepare_rations packets
  servers_up
  queue_packets
  mapfile -t nodes < <(nodes_of old)
  ration packets "$NODE_PACKETS" "${nodes[@]}"
  time_share "$@"
}

job_slow_cpu() { move_with_slow_node cpu "$@"; }

job_slow_disk() { move_with_slow_node disk "$@"; }

job_slow_link() { move_with_slow_node packets "$@"; }

# move_with_slow_node RESOURCE BENCH_OPTION...
move_with_slow_node() {
  local cause=$1
  prepare_rations "$cause"
  stress_move slow_down_in_move "${@:2}"
}

slow_down_in_move() {
  choose_ration
  storm_in_move slow_down
}

job_slow_upgrade() {
  local cause=$SLOW_IN
  prepare_rations "$cause"
  servers_up
  watched upgrade_with_slow_node "${steady_load[@]}" "$@"
  check_move load
}

upgrade_with_slow_node() {
  choose_ration
  slow_down
  sleep 5
  baton_local upgrade "$work/realm" --cluster old --by-zone
  echo "The upgrade ended after $(seconds_since "$began") s"
}

choose_ration() {
  meter "$cause"
  sleep 5
  slow_amount=$(($(use_per_second "$cause") * SLOW_PERCENT / 100))
}

# The node stays slow to the end of the job, or if it is short of CPU, until it restarts.
slow_down() {
  ration "$cause" "$slow_amount" "$(node_folder "$SLOW_NODE")"
  echo "Node $SLOW_NODE was given $(in_units "$cause" "$slow_amount") after $(seconds_since "$began") s"
}
