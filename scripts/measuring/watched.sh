# Runs a load and an operator's steps against a realm that may collapse. Each stage has a time limit,
# and the job's last line tells how far it got.

# watched STEPS BENCH_OPTION...: runs the function STEPS under the load, and reports.
# The servers must be up. Steps that fail or run out of time fail the job.
watched() {
  local steps
  last_words=print_result
  start_load load --drain-limit "${DRAIN_SECONDS}s" "${@:2}"
  note_progress
  elections_before=$(elections)
  begin load
  "$1" &
  steps=$!
  if await_exit "$steps" "$LIMIT_SECONDS"; then
    wait "$steps" || status=1
  else
    echo "FAILED: the job's steps had not ended after $LIMIT_SECONDS s"
    status=1
  fi
  note_progress
  finish_within=$((DRAIN_SECONDS + 30)) finish load
  report load 'summary, slowest, counts, timeline'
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
  cat "$work"/progress/*.metrics 2>/dev/null |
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
  touch "$work/storm"
  "$@"
  wait "$waiting"
  cat "$work/move-times"
  if grep -q FAILED "$work/move-times"; then return 1; fi
  note_progress
  switch_old_off
}
