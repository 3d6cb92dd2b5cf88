# Runs named loads, and watches the servers' processes. The load NAME has the files $work/NAME.*.

declare -A load_pids

fail() {
  echo "measure: $*" >&2
  exit 1
}

calc() { jq -n "$@"; }

seconds_since() { calc "($EPOCHREALTIME - $1) * 10 | round / 10"; }

# sleep_until SECONDS: counted from `begin`.
sleep_until() { sleep "$(calc "[$began + $1 - $EPOCHREALTIME, 0] | max * 1000 | round / 1000")"; }

# kill_tree PID [SPARED_PIDS]
kill_tree() {
  local child
  ! grep -qx "$1" <<<"${2:-}" || return 0
  kill -STOP "$1" 2>/dev/null || return 0
  for child in $(pgrep -P "$1"); do kill_tree "$child" "${2:-}"; done
  disown "$1" 2>/dev/null || true # Or bash would announce its death.
  kill -KILL "$1"
}

# await_exit PID SECONDS: kills it and fails if it takes longer. Servers that it has restarted live on.
await_exit() {
  local deadline=$((SECONDS + $2))
  while kill -0 "$1" 2>/dev/null; do
    ((SECONDS < deadline)) || { kill_tree "$1" "$(server_pids)" && return 1; }
    sleep 0.1
  done
}

# start_load NAME BENCH_OPTION...: returns once it is warm.
# Kafka rewinds asynchronous commits when it is busy, so both systems get synchronous ones.
start_load() {
  launch_load "$1" bench --bootstrap "$bootstrap" --commit sync "${@:2}"
  await_warm "$1"
}

# launch_load NAME COMMAND_WORD...
launch_load() {
  local files=$work/$1
  rm -f "$files".*
  BATON_JAVA_OPTS="${BATON_JAVA_OPTS:-} -Xlog:gc:file=$files.gc:timemillis" \
    taskset -c "$CLIENT_CORES" "$load_baton" "${@:2}" --json \
    ${SECURE:+--client-config "$work/realm/client.properties"} \
    --ready-file "$files.ready" --start-file "$files.start" --stop-file "$files.stop" \
    >"$files.json" 2>"$files.log" &
  load_pids[$1]=$!
}

# await_warm NAME...
await_warm() {
  local name deadline=$((SECONDS + WARM_SECONDS))
  for name; do
    until [[ -e $work/$name.ready ]]; do
      kill -0 "${load_pids[$name]}" 2>/dev/null || fail "$name did not start: $(tail -n 4 "$work/$name.log")"
      ((SECONDS < deadline)) || fail "$name was not warm after $WARM_SECONDS s: $(tail -n 2 "$work/$name.log")"
      sleep 0.2
    done
  done
}

# begin NAME...: starts timing these loads and the servers' CPU.
begin() {
  local name
  for name; do touch "$work/$name.start"; done
  began=$EPOCHREALTIME began_cpu_s=$(server_cpu_s) began_stolen_s=$(stolen_s)
}

# finish NAME...: stops these loads, and waits for their reports. Sets `cores`, the servers' use,
# and `stolen`, the cores that a virtual machine's host gave to others. `finish_within` limits the wait.
finish() {
  local name
  cores=$(cores_for "$(server_cpu_s) - $began_cpu_s")
  stolen=$(cores_for "$(stolen_s) - $began_stolen_s")
  for name; do touch "$work/$name.stop"; done
  for name; do
    { [[ ! ${finish_within:-} ]] || await_exit "${load_pids[$name]}" "$finish_within"; } &&
      wait "${load_pids[$name]}" || status=1
    [[ -s $work/$name.json ]] || fail "$name gave no report: $(tail -n 4 "$work/$name.log")"
  done
}

# cores_for CPU_SECONDS: spreads them over the time since `begin`.
cores_for() { calc "($1) / ($EPOCHREALTIME - $began) * 100 | round / 100"; }

# Waits out whatever is left of SECONDS_TIMED.
fill_time() { sleep "$(calc "[$began + $SECONDS_TIMED - $EPOCHREALTIME, 0] | max | ceil")"; }

# run_load NAME BENCH_OPTION...
run_load() {
  start_load "$@"
  begin "$1"
  fill_time
  finish "$1"
}

# report NAME FILTER: applies a jq filter, which may use report.jq, to a load's report.
report() {
  jq -r -L scripts/measuring --arg title "$system $job" --arg name "$1" \
    "include \"report\"; $2" "$work/$1.json"
}

# report_waits NAME: a stock load's waits, and what delayed it that was not the servers' doing.
report_waits() {
  report "$1" 'summary, slowest, timeline'
  pauses "$1" "$work/$1.gc" | awk -v stolen="$stolen" '$3 > longest { longest = $3 }
    END { printf "The load paused for at most %d ms, and the host stole %s cores\n", longest, stolen }'
}

# User and system time of the running servers. A killed one takes its time with it.
server_cpu_s() {
  local pids
  mapfile -t pids < <(server_pids)
  cpu_s_of "${pids[@]}"
}

cpu_s_of() {
  local pid
  for pid; do cut -d')' -f2 "/proc/$pid/stat"; done |
    awk -v hz="$(getconf CLK_TCK)" '{ticks += $12 + $13} END {print ticks / hz}'
}

stolen_s() { awk -v hz="$(getconf CLK_TCK)" '/^cpu / {printf "%.2f\n", $9 / hz}' /proc/stat; }

resident_kb() { awk '/^VmRSS/ {print $2}' "/proc/$1/status"; }

# What is left on a JVM's heap after a full collection.
live_heap_kb() {
  "$jdk/bin/jcmd" "$1" GC.class_histogram | awk '/^Total/ {print int($3 / 1024)}'
}

memory_of() { echo "resident $(($(resident_kb "$1") / 1000)) MB, live heap $(($(live_heap_kb "$1") / 1000)) MB"; }

# stock_java PROGRAM ARGUMENT...: runs one on the stock client, which works on both systems.
stock_java() {
  taskset -c "$CLIENT_CORES" "$jdk/bin/java" -cp "$(dirname "$(readlink -f "$load_baton")")/../lib/*" \
    "scripts/measuring/$1.java" "$bootstrap" "${@:2}"
}

kafka_admin() { stock_java KafkaAdmin "$@"; }

# servers_anew: replaces any servers with empty ones.
servers_anew() {
  servers_down
  rm -rf "$work/realm" "$work/kafka"
  servers_up
}
