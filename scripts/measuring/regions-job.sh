# A held move to another region, over one narrow link. The load stays in the old region.

job_regions() {
  [[ $FAULT =~ ^(|halve|kill)$ ]] || fail "FAULT must be halve or kill, or empty"
  local link_bytes=$((LINK_MBIT * 125000)) moved hold=(--hold)
  [[ $HOLD != no ]] || hold=()
  up_options=(--own-addresses)
  servers_up
  connect_regions "$link_bytes"
  baton_local up "$work/realm" --heap "$HEAP" --base-port "$BASE_PORT" --cluster new --nodes "$NEW_NODES" \
    --store packs --own-addresses --link old
  fill_stored_topic
  [[ $FAULT != kill ]] || move_options=() # Clients then see errors.
  start_load move "${move_options[@]}" --max-wait "${MAX_WAIT_MS}ms" --topics 1 --partitions 24 --producers 2 \
    --groups 1 --members 1 --lagging-groups 0 --min-value-bytes 1000 --max-value-bytes 1000 \
    --rate $((link_bytes * LIVE_PERCENT / 100000)) "$@"

  local terms=("${hold[@]}" ${LINK_RATE:+--link-rate "${LINK_RATE}B"})
  "$baton" move plan --local "$work/realm" --from old --to new "${terms[@]}" >"$work/plan.log" || true
  start_move old new "${terms[@]}"
  begin move
  strike_region "$link_bytes" &
  "$baton" move wait --local "$work/realm" --phase done --timeout "$MOVE_TIMEOUT" &>"$work/move.log" ||
    { echo "FAILED: $(tail -n 1 "$work/move.log")" && status=1; }
  moved=$EPOCHREALTIME
  sleep "$HOLD_SECONDS"
  "$baton" move status --local "$work/realm" >"$work/status.log"
  all_metrics >"$work/metrics.log" || true
  finish move

  echo "$ROUND_TRIP_MS ms and $LINK_MBIT Mbit/s apart, live writes at $LIVE_PERCENT%${FAULT:+, $FAULT}:" \
    "held after $(calc "$moved - $began | round") s"
  sed -n 's/^Writes have moved.* after about/  The plan said about/p' "$work/plan.log"
  report_waits move
  jq -rs -f scripts/measuring/link.jq --argjson began "$began" --argjson moved "$moved" \
    --argjson held "$HOLD_SECONDS" --argjson limit "${LINK_RATE:-0}" --argjson history "$BACKLOG_MB" \
    "$work/link.json" | tee "$work/link.log"
  ! grep -q FAILED "$work/link.log" || status=1
}

# connect_regions BYTES_A_SECOND: all that passes between the new nodes and the rest takes the link.
connect_regions() {
  local realm far
  realm=127.$(cut -d. -f2 <<<"$bootstrap") far=$realm.2.0
  set_link_rate "$1"
  gcc -O2 -o "$work/link" scripts/measuring/link.c
  # A link that waited for a core would seem to have a queue.
  taskset -c "$CLIENT_CORES" nice -n -15 "$work/link" wan "$far" "$ROUND_TRIP_MS" "$work/link-rate" >"$work/link.json" &
  until [[ -s $work/link.json ]]; do
    kill -0 $! || fail "the link did not start"
    sleep 0.1
  done
  sysctl -qw net.ipv4.conf.all.{route_localnet=1,accept_local=1,rp_filter=0} net.ipv4.conf.wan.rp_filter=0
  ip link set wan up txqueuelen 10000
  # Both clusters must see a client under one address, or they would take it for stranded.
  ip route add local "$realm.1.0/24" dev lo src 127.0.0.1 table local
  ip route add default dev wan src 127.0.0.1 congctl "$TCP" table 7
  ip rule add pref 1 from "$far/24" to "$far/24" lookup local
  ip rule add pref 2 iif lo to "$far/24" lookup 7
  ip rule add pref 3 iif lo from "$far/24" lookup 7
  ip rule add pref 4 lookup local
  ip rule del pref 0
}

set_link_rate() { echo "$1" >"$work/link-rate.new" && mv "$work"/link-rate{.new,}; }

# strike_region BYTES_A_SECOND
strike_region() {
  sleep "$FAULT_AFTER_SECONDS"
  case $FAULT in
    halve) set_link_rate $(($1 / 2)) && sleep 30 && set_link_rate "$1" ;;
    kill) "$baton" local stop "$work/realm" 1002 --kill >/dev/null ;;
  esac
}
