# Rehearses `baton fleet run` on this machine. Each node has a loopback address for its host.

# The job's options are for the whole load.
job_timetable() { play_timetable : "$@"; }

job_rationed_timetable() {
  prepare_machines
  play_timetable ration_in_control "$@"
}

ration_in_control() {
  sleep $((begin_s - EPOCHSECONDS))
  ration_all
  hold_rations "$work/out/load1.stop"
}

# play_timetable BESIDE BENCH_OPTION...: runs the function BESIDE meanwhile.
play_timetable() {
  local old new loads host options hosts=() begin_s=$((EPOCHSECONDS + TIMETABLE_LEAD_SECONDS))
  old=$(seq -s, -f '127.0.1.%g' "$OLD_NODES") new=$(seq -s, -f '127.0.2.%g' "$NEW_NODES")
  loads=$(seq -s, -f 'load%g' "$LOAD_HOSTS")
  read -ra options <<<"$TIMETABLE_OPTIONS"
  watch_memory &
  plan_cluster old "$old" --store segments
  plan_cluster new "$new" --store packs --link old
  for host in ${old//,/ } ${new//,/ } ${loads//,/ }; do
    play_host "$host" "${options[@]}" -- --load northwind --dormant-groups 0 --drain-limit "${DRAIN_SECONDS}s" "${@:2}" \
      &>"$work/$host.log" &
    hosts+=($!)
  done
  "$1" &
  for host in "${hosts[@]}"; do wait "$host" || status=1; done
  (cd "$work" && grep -H 'failed\|baton: \|, which kills' ./*.log | cut -c3-300 | sed -n 1,12p) || true
  "$load_baton" fleet summary "$work"/out/*.results --usage "$work"/out/*.usage --steps "$work/out/load1.steps" || status=1
}

# plan_cluster CLUSTER HOSTS PLAN_OPTION...
plan_cluster() {
  local node
  "$baton" fleet plan "$work/plan" --cluster "$1" --hosts "$2" --listen-by-name --base-port "$BASE_PORT" \
    --cores 2 --heap "$HEAP" "${@:3}" >/dev/null
  # The other functions look for all nodes in one folder.
  mkdir -p "$work/realm/$1" && cp "$work/plan/secret" "$work/realm"
  for node in "$work/plan/$1"/*; do
    ln -s "$work/hosts/$(sed -n 's/^host=//p' "$node/node.properties")/$1/${node##*/}" "$work/realm/$1"
  done
}

# play_host HOST OPTION...
play_host() {
  local command=(env BATON_JAVA_OPTS="${BATON_JAVA_OPTS:-} $NODE_JAVA_OPTS" LD_PRELOAD="${LD_PRELOAD:-} $node_preload"
    taskset -c "$SERVER_CORES" "$baton")
  [[ $1 != load* ]] || command=(env _JAVA_OPTIONS="$LOAD_JAVA_OPTS" taskset -c "$CLIENT_CORES" "$load_baton")
  "${command[@]}" fleet run "$work/plan" --host "$1" --load-hosts "$loads" --dir "$work/hosts/$1" --out "$work/out" \
    --begin "$(date -Is -d "@$begin_s")" "${@:2}"
}
