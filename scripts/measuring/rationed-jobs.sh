# Jobs in which every node has a small machine of its own: a ration of one resource, with the data in
# memory, so that the host's disk decides nothing. Each takes further options for its load.

meter_seconds=10
weak_seconds=10
start_seconds=15 # A JVM on a ration of CPU would take minutes to start.

job_rationed_control() { stress_on_rations storm_alone "$@"; }

job_rationed_move() { stress_on_rations storm_in_move "$@"; }

job_rationed_kills() { stress_on_rations kills_in_move "$@"; }

job_rationed_kills_control() { stress_on_rations kills_alone "$@"; }

# stress_on_rations STEPS BENCH_OPTION...
stress_on_rations() {
  local rationed_steps=$1
  prepare_machines
  stress_move ration_and_step --results "$work/load.results" "${@:2}"
  report_usage
}

job_rationed_upgrade() {
  local rationed_steps=upgrade_by_zones slow_node=$SLOW_NODE
  prepare_machines
  servers_up
  watched ration_and_step "${steady_load[@]}" --results "$work/load.results" "$@"
  check_move load
  report_usage
}

# Every node stores every byte, so a broker that writes nothing else could take its whole ration.
job_rationed_batches() {
  local percent amount=${RATION:-60000000}
  prepare_machines
  for percent in $RATION_SHARES; do
    servers_anew
    # shellcheck disable=SC2046
    ration disk "$amount" $(nodes_of old)
    meter disk
    echo "At $percent% of $(in_units disk "$amount"):"
    MB_A_SECOND=$((amount * percent / 100000000)) time_batches "$@"
    echo "  Since its start, a node has written $(in_units disk "$(use_per_second disk)")"
  done
}

upgrade_by_zones() {
  baton_local upgrade "$work/realm" --cluster old --by-zone
  echo "The upgrade ended after $(seconds_since "$began") s"
}

# Each factor has fresh servers, and all have the ration that was chosen for the first.
job_rationed_overload() {
  local rationed_steps=time_intake factor surge_at=$((meter_seconds + 10))
  prepare_machines
  for factor in $OVERLOADS; do
    servers_anew
    watched ration_and_step "${steady_load[@]}" --results "$work/load.results" \
      --surge-at "${surge_at}s" --surge-for "${overload_seconds}s" --surge-factor "$factor" "$@"
    echo "At $factor times the load: $(print_result "$status")"
    RATION=$(<"$work/ration")
  done
  last_words=:
}

# Over the second half of the surge, by when the queues have filled.
time_intake() {
  local half=$((overload_seconds / 2))
  sleep_until $((surge_at + half))
  bytes_led >"$work/led-before"
  sleep_until $((surge_at + overload_seconds))
  bytes_led | paste "$work/led-before" - |
    awk -v seconds="$half" -v factor="$factor" '{line = line sprintf(" %.2f", ($2 - $1) / seconds / 1e6)}
      END {print "At " factor " times the load, the nodes took in these MB a second:" line}'
}

bytes_led() {
  local config
  for config in "$work"/realm/old/*/node.properties; do
    admin /v1/metrics "$config" | awk '/^baton_topic_written_bytes_total/ {sum += $NF} END {printf "%.0f\n", sum}'
  done
}

# Sets `cause`, the resource as rations.sh names it. Call it before the servers start.
prepare_machines() {
  cause=${RESOURCE#shared-}
  case $RESOURCE in
    disk) export DISK_ACCOUNT=disk-account ;;
    shared-disk) export DISK_ACCOUNT=$work/disk-account ;;
    cpu | packets) ;;
    *) fail "RESOURCE must be disk, shared-disk, cpu or packets" ;;
  esac
  [[ $RESOURCE != shared-disk ]] || ((WEAK_NODES == 0)) || fail "one shared disk cannot have WEAK_NODES"
  prepare_rations "$cause"
}

# The seconds before the rations count in the load's waits, but not in the table of usage.
ration_and_step() {
  "$load_baton" fleet usage "$work/realm" >"$work/usage" &
  ration_all
  local from_ms=$((${EPOCHREALTIME/./} / 1000)) result=done step=load
  hold_rations "$work/load.stop" &
  sleep 5
  "$rationed_steps" &
  wait $! || result=failed
  [[ $rationed_steps != *_in_move ]] || step=move
  echo "$step $from_ms $((${EPOCHREALTIME/./} / 1000)) $result" >"$work/steps"
  [[ $result == "done" ]]
}

# Meters the sources under the load alone, and sets `amount`. Targets get the same.
ration_all() {
  meter "$cause"
  sleep "$meter_seconds"
  local use
  use=$(use_per_second "$cause")
  [[ $RESOURCE != shared-disk ]] || use=$((use * OLD_NODES))
  amount=${RATION:-$((use * 100 / BUSY_PERCENT))}
  echo "$amount" >"$work/ration"
  echo "The ration of $RESOURCE is $(in_units "$cause" "$amount"), of which the load alone takes" \
    "$((100 * use / amount))%. RATION=$amount gives another build the same."
}

# hold_rations STOP_FILE: as on rented machines, a few nodes at a time lose half of theirs.
hold_rations() {
  local nodes node second weak=() percent
  mapfile -t nodes < <(nodes_of old && { nodes_of new 2>/dev/null || true; })
  ((WEAK_NODES <= ${#nodes[@]})) || fail "WEAK_NODES is more than the nodes"
  RANDOM=$WEAK_SEED
  for ((second = 0; ; second++)); do
    [[ ! -e $1 ]] || break
    ((second % weak_seconds)) || weak=()
    while ((${#weak[@]} < WEAK_NODES)); do
      node=${nodes[RANDOM % ${#nodes[@]}]}
      weak[${node#*/}]=yes
    done
    for node in "${nodes[@]}"; do
      [[ ${weak[${node#*/}]:-} ]] && percent=50 || percent=100
      [[ ${node#*/} != "${slow_node:-}" ]] || percent=$SLOW_PERCENT
      if [[ $cause == cpu ]] && is_starting "$node"; then continue; fi
      ration "$cause" $((amount * percent / 100)) "$node"
    done
    sleep 1
  done
}

is_starting() { (($(stat -c %Y "$work/realm/$1/process") + start_seconds > EPOCHSECONDS)); }

report_usage() {
  [[ -s $work/steps ]] || return 0
  { "$load_baton" fleet summary "$work/load.results" --usage "$work/usage" --steps "$work/steps" 2>&1 || true; } |
    sed -n '/^In the step/,$p'
}
