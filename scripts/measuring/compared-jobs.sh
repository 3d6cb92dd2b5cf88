# The jobs that run on both systems. Each takes further options for its load.

# A twentieth of Northwind, which is its load for three nodes.
share=(--load northwind --scale 0.05 --dormant-groups 0 --rate 75000 --warm-up 30s)

# So many producers that nearly every request holds one record.
one_record=("${share[@]}" --producers 4000 --linger-ms 0 --warm-up 15s)

job_control() {
  servers_up
  run_costed load "$@"
  report_waits load
  report_costs load
}

# Where servers and load have the same cores, the servers get five eighths of them.
job_share() {
  local cores
  if [[ $SERVER_CORES == "$CLIENT_CORES" && $SERVER_CORES =~ ^0-([1-9][0-9]*)$ ]]; then
    cores=$((BASH_REMATCH[1] + 1))
    SERVER_CORES=0-$((cores * 5 / 8 - 1)) CLIENT_CORES=$((cores * 5 / 8))-$((cores - 1))
  fi
  servers_up
  time_share "$@"
}

time_share() {
  run_costed load "${share[@]}" "$@"
  report load 'summary, slowest'
  report_costs load
}

# The same messages with few commits and then with many. Automatic commits hold up no fetch.
job_commit() {
  local load=("${share[@]}" --rate 25000 --commit auto "$@")
  servers_up
  run_costed few "${load[@]}" --commit-interval-ms 1000
  servers_anew
  run_costed many "${load[@]}" --commit-interval-ms 5
  report few summary
  report many summary
  jq -rn -L scripts/measuring 'include "costs"; [inputs] | commit_costs' "$work"/{few,many}.costs
}

# Stock clients, since light ones wake only once a millisecond. The warm-up is not idle.
job_lone() {
  local load=(--topics 1 --partitions 3 --producers 1 --groups 1 --members 1 --lagging-groups 0 --linger-ms 0)
  servers_up
  SECONDS_TIMED=1 run_load warm "${load[@]}" --rate 5000 --warm-up 15s "$@"
  run_load load "${load[@]}" --rate 25 --warm-up 10s "$@"
  report load summary
  report load '.latency | "A lone message, p50 / p99 in ms: ack \(.ack | fine), delivery \(.delivery | fine), commit \(.commit | fine)"'
}

job_calls() {
  servers_up
  echo "$system calls, median / longest in ms:"
  stock_java Calls 24000
}

job_move() { time_move switch_old_off "$@"; }

job_move_back() { time_move move_back "$@"; }

# time_move SECOND_STEP BENCH_OPTION...
time_move() {
  servers_up spare
  start_load load "${move_options[@]}" "${@:2}"
  begin load
  move_there
  ((status)) || "$1"
  fill_time
  finish load
  report_waits load
  check_move load
}

# Each step has fresh servers, as Kafka is slow for a while after topics are deleted.
# Two misses in a row end the climb.
job_rate() {
  local rate misses=0 under_25=0 under_100=0 workers
  workers=$(taskset -c "$CLIENT_CORES" nproc)
  echo "$system rate: messages a second, ack p50 / p99 / max ms, delivery p99, send delay p99, servers' cores, stolen cores"
  for rate in $RATES; do
    servers_anew
    run_load step "${one_record[@]}" --rate "$rate" --warm-up 30s \
      --workers $((rate / 15000 + 2 < workers ? rate / 15000 + 2 : workers)) "$@"
    echo "$(report step '"  \(.traffic.achievedPerSecond), \(.latency | "\(.ack | percentiles), \(.delivery.p99Ms | ms), \(.sendDelay.p99Ms | ms)")"'), $cores, $stolen, $(report step verdict)"
    [[ $(report step 'keeps(25)') == false ]] || under_25=$rate
    if [[ $(report step 'keeps(100)') == true ]]; then under_100=$rate misses=0; else ((++misses < 2)) || break; fi
  done
  echo "Highest rate with p99 under 25 ms: $under_25; under 100 ms: $under_100"
}

# The peak is what a few connections carry when each always has five requests in flight.
job_overload() {
  local peak workers
  workers=$(taskset -c "$CLIENT_CORES" nproc)
  local flood=(--light --topics 120 --partitions 1200 --groups 120 --members 1 --lagging-groups 0
    --producer-partitions 1 --pipeline 5 --min-value-bytes 100 --max-value-bytes 100 --warm-up 15s
    --workers $((workers > 1 ? workers - 1 : 1)))
  servers_up
  run_load peak "${flood[@]}" --producers "$FEW_PIPELINES" --rate 2000000 "$@"
  peak=$(report peak .traffic.achievedPerSecond)
  servers_anew
  start_load other --light --topics 1 --partitions 12 --producers 12 --groups 1 --lagging-groups 0 --rate 200 --warm-up 0s
  start_load flood "${flood[@]}" --producers "$MANY_PIPELINES" --rate $((3 * peak)) "$@"
  begin other flood
  fill_time
  finish other flood
  report peak summary
  report flood summary
  report other 'summary, slowest'
  echo "Result: $(report flood ".traffic.achievedPerSecond * 100 / $peak | round")% of the peak of $peak a second;" \
    "another topic waited at most $(report other '.worstWait.maxMs | ms') ms; servers used $cores cores"
}

job_hot() {
  servers_up
  start_load others "${one_record[@]}" --rate $((RATE * 9 / 10)) "$@"
  start_load hot "${one_record[@]}" --rate $((RATE / 10)) --producers 400 "$@" \
    --topics 1 --partitions 1 --groups 1 --members 1 --workers 1
  begin others hot
  fill_time
  finish others hot
  report others summary
  report hot summary
  echo "Servers: $cores cores, $(calc "$cores * 1e6 / $RATE | round") µs for a message"
}

# Every byte is written three times and read once.
job_batches() {
  servers_up
  time_batches "$@"
}

time_batches() {
  run_costed load --topics 4 --partitions 12 --producers 4 --groups 4 --members 1 --lagging-groups 0 \
    --zipf 0 --min-value-bytes 10000 --max-value-bytes 10000 --rate $((MB_A_SECOND * 100)) \
    --linger-ms 200 -X batch.size=1000000 --warm-up 20s "$@"
  report load summary
  jq -r -L scripts/measuring 'include "costs"; byte_costs(10000)' "$work/load.costs"
}

require_disk_mb() {
  local free_mb
  free_mb=$(df --output=avail -B 1000000 "$work" | tr -dc 0-9)
  ((free_mb >= $1)) || fail "the job needs $1 MB of disk, and $work has $free_mb. Lower BACKLOG_MB, or set TMPDIR"
}

# Fills a backlog. Its slow group reads the rest at full speed when this load is stopped.
start_backlog() {
  start_load backlog --topics 1 --partitions 1 --producers 1 --groups 1 --lagging-groups 0 \
    --rate 50 --warm-up 0s --backlog "${BACKLOG_MB}MB"
  begin backlog
}

job_backlog() {
  require_disk_mb $((BACKLOG_MB * 3))
  servers_up
  start_backlog
  run_load alone "$@"
  start_load beside "$@"
  begin beside
  finish backlog
  local reading_s
  reading_s=$(seconds_since "$began")
  finish beside
  report alone summary
  report beside summary
  echo "The reader took $reading_s s for $BACKLOG_MB MB, and $(report backlog verdict)"
}

# A heap that is named is touched whole, which would hide what a node needs.
job_idle() {
  local pid address=() resident heap n socket
  HEAP='' servers_up
  sleep 20
  pid=$(server_pids | sed -n 1p)
  echo "$system idle, a node: $(memory_of "$pid"), $(idle_use)"

  resident=$(resident_kb "$pid") heap=$(live_heap_kb "$pid")
  IFS=:, read -ra address <<<"$bootstrap"
  for ((n = 0; n < CONNECTIONS; n++)); do
    exec {socket}<>"/dev/tcp/${address[0]}/${address[1]}"
    printf '\0\0\0\012\0\022\0\0\0\0\0\1\0\0' >&"$socket" # ApiVersions, version 0.
  done
  sleep 10
  heap=$(($(live_heap_kb "$pid") - heap)) resident=$(($(resident_kb "$pid") - resident))
  echo "With $CONNECTIONS connections to one node: $((resident * 1024 / CONNECTIONS)) bytes resident" \
    "and $((heap * 1024 / CONNECTIONS)) of live heap for each, $(idle_use)"
}

idle_use() {
  begin && fill_time && finish
  echo "$cores cores for all $OLD_NODES nodes"
}

job_restart() {
  local since
  servers_up
  start_load load "$@"
  begin load
  kill_node
  sleep 5
  since=$EPOCHREALTIME
  restart_node
  echo "All replicas whole $(seconds_since "$since") s after the node's start"
  sleep 3
  finish load
  report_waits load
}
