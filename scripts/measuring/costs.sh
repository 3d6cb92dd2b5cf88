# What a message costs the servers, seen from outside them, so that it is the same for every build
# and for Kafka. Readings are lines of words, which costs.jq sums up.

# run_costed NAME BENCH_OPTION...: as run_load, and writes $work/NAME.costs.
# Whatever pauses or slows a server is done before the load is timed, or after.
run_costed() {
  local files=$work/$1
  start_load "$@"
  system_calls >"$files.other"
  each_server VM.log output="file=$files.%p.pauses" what=gc decorators=timemillis >/dev/null
  longest_turns >/dev/null
  written_bytes >"$files.before"
  allocations >>"$files.before"
  counters >>"$files.before"
  begin "$1"
  fill_time
  counters >"$files.after"
  allocations >>"$files.after"
  written_bytes >>"$files.after"
  longest_turns >>"$files.other"
  touch "$files.stop"
  finish "$1"
  pauses "$1" "$files".*.pauses >>"$files.other"
  jq -n -L scripts/measuring --rawfile before "$files.before" --rawfile after "$files.after" \
    --rawfile other "$files.other" --argjson hz "$(getconf CLK_TCK)" \
    'include "costs"; input | costs($before; $after; $other; $hz)' "$files.json" >"$files.costs"
}

report_costs() { jq -r -L scripts/measuring 'include "costs"; message_costs' "$work/$1.costs"; }

# each_server JCMD_WORD...: asks all at once, and prints their answers in turn.
each_server() {
  local pid asking=()
  for pid in $(server_pids); do
    "$jdk/bin/jcmd" "$pid" "$@" >"$work/jcmd.$pid" &
    asking+=($!)
  done
  wait "${asking[@]}"
  cat "$work"/jcmd.* && rm "$work"/jcmd.*
}

# Lines of "allocated THREAD BYTES" and "name THREAD NAME". The kernel keeps only 15 letters of a name.
# Asking takes a while, so they have a time of their own.
allocations() {
  echo "time allocations $EPOCHREALTIME"
  each_server Thread.print -e | awk -F'"' '/^".* nid=/ {
    match($0, / nid=[0-9]+/); thread = substr($0, RSTART + 5, RLENGTH - 5)
    name = $2; gsub(/ /, "-", name); print "name", thread, name
    if (!match($0, / allocated=[0-9]+[BKMG]/)) next
    unit = index("BKMG", substr($0, RSTART + RLENGTH - 1, 1)) - 1
    printf "allocated %s %.0f\n", thread, substr($0, RSTART + 11, RLENGTH - 12) * 1024 ^ unit
  }'
}

# CPU is in clock ticks, and waits for a core in ns. Packets are all that this host's TCP sent, for the load too.
counters() {
  local pid
  echo "time all $EPOCHREALTIME"
  echo "stolen all $(stolen_s)"
  awk '/^Tcp: [0-9]/ {print "packets all", $12}' /proc/net/snmp
  peer_packets
  for pid in $(server_pids); do
    echo "resident $pid $(resident_kb "$pid")"
    awk -v pid="$pid" '/^(read|write)_bytes/ {print substr($1, 1, length($1) - 1), pid, $2}' "/proc/$pid/io"
    sed 's/ (.*)//' "/proc/$pid/stat" | awk '{print "process", $1, $13 + $14}'
    { cat "/proc/$pid"/task/*/stat 2>/dev/null || true; } | sed 's/ (.*)//' |
      awk '{print "user", $1, $13; print "system", $1, $14}'
    { grep -Hs . "/proc/$pid"/task/*/schedstat || true; } | awk -F'[/ ]' '{print "waited", $5, $7}'
  done
}

# A second's system calls. It needs `perf` and the right to trace, and tracing slows every call.
system_calls() {
  { perf stat -x, -e raw_syscalls:sys_enter -p "$(server_pids | paste -sd,)" -- sleep 2 2>&1 || true; } |
    awk -F, '$3 ~ /sys_enter/ && $1 + 0 > 0 {printf "calls all %.0f\n", $1 / 2}'
}

# pauses NAME GC_LOG...: lines of "pause all MS", for those that the load's timing covers.
pauses() {
  awk -F'[][ ]' -v from="$(report "$1" .timedFromEpochMs)" -v seconds="$(report "$1" .timedSeconds)" '
    / Pause .*ms$/ && $2 + 0 > from && $2 - $NF < from + 1000 * seconds { print "pause all", $NF + 0 }' "${@:2}"
}
