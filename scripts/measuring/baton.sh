# How to run Baton. kafka.sh has the same functions, down to `admin`.

move_options=(--planned)
up_options=()
node_preload=

baton_local() {
  BATON_JAVA_OPTS="${BATON_JAVA_OPTS:-} $NODE_JAVA_OPTS" LD_PRELOAD="${LD_PRELOAD:-} $node_preload" \
    taskset -c "$SERVER_CORES" "$baton" local "$@" >/dev/null
}

# servers_up [spare]: starts the old nodes, and with `spare` the new ones too. Sets `bootstrap`.
servers_up() {
  baton_local up "$work/realm" ${HEAP:+--heap "$HEAP"} --base-port "$BASE_PORT" --cluster old --nodes "$OLD_NODES" --store "$OLD_STORE" "${up_options[@]}" ${SECURE:+--secure}
  bootstrap=$(sed -n 's/^kafka.listen=//p' "$work"/realm/old/*/node.properties | paste -sd,)
  [[ ${1:-} == spare ]] || return 0
  baton_local up "$work/realm" ${HEAP:+--heap "$HEAP"} --base-port "$BASE_PORT" --cluster new --nodes "$NEW_NODES" --store "$NEW_STORE" "${up_options[@]}" --link old
}

servers_down() { "$baton" local down "$work/realm" &>/dev/null || true; }

server_pids() {
  local pid
  cut -d' ' -f1 "$work"/realm/*/*/process | while read -r pid; do [[ ! -e /proc/$pid ]] || echo "$pid"; done
}

# A line "peer_packets all COUNT": what both ends of the nodes' open connections have sent.
peer_packets() {
  local ports
  ports=$(sed -n 's/^peer.listen=.*:\(.*\)/sport = :\1 or dport = :\1/p' "$work"/realm/*/*/node.properties)
  ss -Htin "${ports//$'\n'/ or }" |
    awk 'match($0, / segs_out:[0-9]+/) {all += substr($0, RSTART + 10, RLENGTH - 10)} END {printf "peer_packets all %.0f\n", all}'
}

pid_of() { cut -d" " -f1 "$work/realm/$1/process"; }

move_there() { start_move old new && await_move; }

move_back() { "$baton" move back --local "$work/realm" >/dev/null && await_move; }

switch_old_off() {
  "$baton" retire old --local "$work/realm" --wait --timeout 5m >/dev/null
  echo "Retired after $(seconds_since "$began") s"
  "$baton" local down "$work/realm" --cluster old >/dev/null
  sleep 3
}

# kill_node [ID]: returns once the others have missed it.
kill_node() {
  "$baton" local stop "$work/realm" "${1:-1002}" --kill >/dev/null
  await_status "any(.clusters[].nodes[]; .id == ${1:-1002} and .stage == \"down\")"
}

# restart_node [ID]: returns once every partition has all its members again.
restart_node() {
  baton_local start "$work/realm" "${1:-1002}" --no-wait
  await_status 'all(.clusters[].nodes[]; .stage == "serving") and .degraded + .unavailable == 0'
}

# admin PATH [CONFIG]: asks one node, by default the first that answers.
admin() {
  local address addresses configs=("$work"/realm/*/*/node.properties)
  mapfile -t addresses < <(sed -n 's/^admin.listen=//p' "${2:-${configs[@]}}" | tr -d '\\')
  for address in "${addresses[@]}"; do
    curl -sf -m 10 -H @<(printf 'Authorization: Bearer %s' "$(<"$work/realm/secret")") \
      ${SECURE:+--cacert "$work/realm/ca.pem"} "http${SECURE:+s}://$address$1" && return
  done
}

await_status() { await_answer /v1/status "$1" 180; }

# await_answer PATH FILTER SECONDS
await_answer() {
  local deadline=$((SECONDS + $3))
  until [[ $(admin "$1" | jq "$2") == true ]]; do
    ((SECONDS < deadline)) || fail "gave up waiting for $2: $(admin /v1/status | jq -c '.problems[:2]')"
    sleep 0.2
  done
}

# start_move FROM TO [OPTION...]
start_move() {
  local options
  read -ra options <<<"$MOVE_OPTIONS"
  "$baton" move start --local "$work/realm" --from "$1" --to "$2" "${options[@]}" "${@:3}" >/dev/null
}

await_move() {
  local phase since=$EPOCHREALTIME times=()
  for phase in draining released; do
    "$baton" move wait --local "$work/realm" --phase "$phase" --timeout "$MOVE_TIMEOUT" &>"$work/move.log" ||
      { echo "FAILED: $(tail -n 1 "$work/move.log")" && status=1 && return; }
    times+=("$(seconds_since "$since")")
  done
  echo "Cut over after ${times[0]} s, released after ${times[1]} s"
}

# check_move NAME: fails the job if a write waited too long.
check_move() {
  [[ $(report "$1" ".ackWait.maxMs <= $MAX_WAIT_MS") == false ]] || return 0
  report "$1" '.ackWait | "FAILED: a write waited \(.maxMs | ms) ms; \(.partitionsOver3s) partitions over 3 s"'
  status=1
}

# Lines of "turn LOOP SECONDS", from builds that report them.
longest_turns() {
  all_metrics | sed -n 's/^baton_loop_longest_turn_seconds{.*loop="\([^"]*\)".*} /turn \1 /p'
}

# Lines of "written KIND BYTES", for all nodes together.
written_bytes() {
  all_metrics | awk -F'kind="' '/^baton_disk_written_bytes_total/ {sub(/".*} /, " ", $2); split($2, words, " "); sum[words[1]] += words[2]}
    END {for (kind in sum) printf "written %s %.0f\n", kind, sum[kind]}'
}

all_metrics() {
  local config
  for config in "$work"/realm/*/*/node.properties; do admin /metrics "$config"; done
}
