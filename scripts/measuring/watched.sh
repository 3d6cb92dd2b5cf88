# Runs a load and an operator's steps against a realm that may collapse. Each stage has a time limit,
# and the job's last line tells how far it got.

storm_files=()
beside=()

# watched STEPS BENCH_OPTION...: runs the function STEPS under the load, and reports.
# The servers must be up.
watched() {
  last_words=print_result
  start_load load --drain-limit "${DRAIN_SECONDS}s" "${@:2}"
  run_steps "$1" load "${beside[@]}"
  report load 'summary, slowest, counts, timeline'
  [[ ! ${beside[*]} ]] || report beside 'summary, slowest'
}

# watch_storms STEPS BENCH_OPTION...: the same, with a storm each minute and one in mid-move.
watch_storms() {
  storm_files+=("$work/storm")
  watched "$1" --storm-file "$work/storm" --storm-every 60s "${@:2}"
}

# start_beside BENCH_OPTION...: a second load for `watched`, which has the same storms.
start_beside() {
  last_words=print_result beside=(beside)
  storm_files+=("$work/storm-beside")
  start_load beside --drain-limit "${DRAIN_SECONDS}s" --storm-file "$work/storm-beside" --storm-every 60s "$@"
}

# run_steps STEPS LOAD...: times these loads while the function runs, and stops them.
# Steps that fail or run out of time fail the job.
run_steps() {
  local steps
  note_progress
  elections_before=$(elections)
  begin "${@:2}"
  "$1" &
  steps=$!
  if await_exit "$steps" "$LIMIT_SECONDS"; then
    wait "$steps" || status=1
  else
    echo "FAILED: the job's steps had not ended after $LIMIT_SECONDS s"
    status=1
  fi
  note_progress
  finish_within=$((DRAIN_SECONDS + 30)) finish "${@:2}"
}

# Keeps each node's latest answer, as one that is switched off or stuck gives none.
note_progress() {
  local config asking=()
  mkdir -p "$work/progress"
  for config in "$work"/realm/*/*/node.properties; do
    keep_answer /metrics "$config" "$work/progress/$(basename "${config%/*}").metrics" &
    asking+=($!)
  done
  wait "${asking[@]}"
}

# keep_answer PATH CONFIG FILE
keep_answer() {
  if admin "$1" "$2" >"$3.draft"; then mv "$3.draft" "$3"; fi
}

# A node that has restarted counts from its restart.
elections() {
  { cat "$work"/progress/*.metrics 2>/dev/null || true; } |
    awk '/^baton_events_total{event="elected"}/ {sum += $NF} END {printf "%d\n", sum}'
}

# "CUT_OVER of ALL", by the node that knows of most.
moved() {
  awk -F'[" ]' '
    /^baton_move_partitions/ && $NF != "NaN" {
      all[FILENAME] += $NF
      if ($2 ~ /draining|held|released/) over[FILENAME] += $NF
    }
    END {
      for (node in all) if (over[node] + 0 > most || !of) { most = over[node] + 0; of = all[node] }
      printf "%d of %d\n", most, of
    }' "$work"/progress/*.metrics 2>/dev/null || echo unknown
}

print_result() {
  local verdict=passed waits="the load gave no report"
  [[ $1 == 0 ]] || verdict=FAILED
  [[ ${elections_before:-} ]] || note_progress
  [[ ! -s $work/load.json ]] || waits=$(report load outcome)
  [[ ! -s $work/beside.json ]] || waits+="; beside it, $(report beside outcome)"
  echo "Result: $job $verdict; ${finding:+$finding; }$waits;" \
    "$(($(elections) - ${elections_before:-0})) elections; moved $(moved)"
}

# Starts a move and a storm in the midst of it, runs a command, and switches the old cluster off.
# storm_in_move [COMMAND...]
storm_in_move() {
  start_move old new
  await_move >"$work/move-times" &
  local waiting=$!
  until [[ $(admin /v1/move | jq '.draining + .released > 0') == true || -s $work/move-times ]]; do sleep 0.2; done
  touch "${storm_files[@]}"
  "$@"
  wait "$waiting"
  cat "$work/move-times"
  if grep -q FAILED "$work/move-times"; then return 1; fi
  note_progress
  switch_old_off
}
