# The jobs on IDLE_PARTITIONS partitions of one record each. Those with a load take further options for it.

probe=(--topics 1 --partitions 24 --producers 1 --groups 1 --members 1 --lagging-groups 0 --rate 50 --warm-up 8s)

create_idle_partitions() { stock_java ManyPartitions create "$IDLE_PARTITIONS"; }

# The first half warms the servers up.
job_wide_commit() {
  local IDLE_PARTITIONS=1200 offsets since
  servers_up
  create_idle_partitions
  stock_java ManyPartitions commit "$IDLE_PARTITIONS" "$SECONDS_TIMED" >/dev/null
  since=$(working_cpu_s)
  offsets=$(stock_java ManyPartitions commit "$IDLE_PARTITIONS" "$SECONDS_TIMED")
  echo "$system: $(calc "($(working_cpu_s) - $since) * 1e7 / $offsets | round / 10") µs for an offset," \
    "in $((offsets / IDLE_PARTITIONS)) commits of $IDLE_PARTITIONS"
}

# The CPU includes the probe's, and whatever the nodes do on timers meanwhile.
job_handoffs() {
  local since
  servers_up spare
  create_idle_partitions
  start_load load "${probe[@]}" --planned "$@"
  since=$(working_cpu_s)
  begin load
  move_there
  echo "$(calc "($(working_cpu_s) - $since) * 1e4 / $IDLE_PARTITIONS | round / 10") ms of CPU for a handoff"
  finish_probe
}

# A drain ends when the node's leads have gone and its seats are lent.
job_drain() {
  local since
  servers_up
  create_idle_partitions
  start_load load "${probe[@]}" --planned "$@"
  begin load
  baton_local upgrade "$work/realm" --cluster old &
  await_answer /v1/upgrade '.step == "draining"' "$LIMIT_SECONDS"
  since=$EPOCHREALTIME
  await_answer /v1/upgrade '.step == "restarting"' "$LIMIT_SECONDS"
  echo "The first drain took $(seconds_since "$since") s"
  finish_probe
}

job_pause() {
  local pid
  servers_up
  create_idle_partitions
  start_load load "${probe[@]}" "$@"
  begin load
  pid=$(pid_of old/1002)
  kill -STOP "$pid" && sleep 2 && kill -CONT "$pid"
  fill_time
  finish_probe
}

finish_probe() {
  finish load
  report_waits load
  check_move load
}

# As server_cpu_s, but without the compilers, which would dominate a short run.
working_cpu_s() {
  local pid
  for pid in $(server_pids); do cat "/proc/$pid"/task/*/stat 2>/dev/null || true; done |
    awk -v hz="$(getconf CLK_TCK)" '!/\(C[12] Compiler/ {sub(/.*\) /, ""); ticks += $12 + $13} END {print ticks / hz}'
}
