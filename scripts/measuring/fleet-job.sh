# Rehearses a run on many hosts with the commands of `baton fleet`, here on loopback addresses.

# The job's options are for the whole load.
job_fleet() {
  local hosts host
  last_words=print_result
  mapfile -t hosts < <(seq -f 'load%g' "$LOAD_HOSTS")
  watch_memory &
  fleet_up old "$OLD_NODES" --store segments --base-port "$BASE_PORT"
  fleet_up new "$NEW_NODES" --store packs --link old --base-port $((BASE_PORT + 300))
  "$load_baton" fleet usage "$work/realm" >"$work/usage" &
  for host in "${hosts[@]}"; do
    _JAVA_OPTIONS=$LOAD_JAVA_OPTS launch_load "$host" fleet load "$work/plan" --host "$host" \
      --hosts "$(IFS=, && echo "${hosts[*]}")" --results "$work/$host.results" \
      --storm-file "$work/storm-$host" --drain-limit "${DRAIN_SECONDS}s" \
      --load northwind --dormant-groups 0 "$@"
    storm_files+=("$work/storm-$host")
  done
  await_warm "${hosts[@]}"
  run_steps move_past_silent_node "${hosts[@]}"
  "$load_baton" fleet summary "$work"/*.results --usage "$work/usage" --json \
    >"$work/load.json" 2>"$work/summary.log" || status=1
  report load 'summary, slowest, counts, timeline'
  grep -h 'VIOLATION\|EVIDENCE' "$work"/load*.log | cut -c1-300 | sed -n 1,12p || true
  finding="$(<"$work/least-memory") MB of memory were left"
}

# fleet_up CLUSTER NODES PLAN_OPTION...: on three hosts, one in each zone.
fleet_up() {
  local host
  (($2 % 3 == 0)) || fail "each cluster needs a multiple of three nodes"
  "$baton" fleet plan "$work/plan" --cluster "$1" --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --listen-by-name \
    --nodes-per-host $(($2 / 3)) --cores 2 --heap "$HEAP" "${@:3}" >/dev/null
  for host in 127.0.0.{1,2,3}; do
    BATON_JAVA_OPTS="${BATON_JAVA_OPTS:-} $NODE_JAVA_OPTS" taskset -c "$SERVER_CORES" \
      "$baton" fleet start "$work/plan" --host "$host" --dir "$work/realm" >/dev/null
  done
  "$baton" fleet init "$work/plan" --cluster "$1" >/dev/null
}

move_past_silent_node() {
  fill_time
  storm_in_move freeze_node
}

# To its clients, a frozen node is like one that has lost power: they wait out their timeouts.
freeze_node() {
  local pid
  ((FROZEN_SECONDS > 0)) || return 0
  pid=$(pid_of "$(node_folder "$SLOW_NODE")")
  kill -STOP "$pid" && sleep "$FROZEN_SECONDS" && kill -CONT "$pid"
}

# Hundreds of JVMs can take all the memory, so this ends the job before the kernel ends something else.
watch_memory() {
  local free_mb least_mb=$((1 << 40))
  while ((least_mb >= 2000)); do
    free_mb=$(awk '/^MemAvailable/ {print int($2 / 1024)}' /proc/meminfo)
    if ((free_mb < least_mb)); then least_mb=$free_mb && echo "$least_mb" >"$work/least-memory"; fi
    sleep 1
  done
  echo "measure: only $least_mb MB of memory are left" >&2
  kill $$
}
