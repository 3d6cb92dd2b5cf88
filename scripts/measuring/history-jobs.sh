# Jobs that copy or read a stored topic from a cold cache. Each ends by checking all its records.

stored_topic() {
  taskset -c "$CLIENT_CORES" "$jdk/bin/java" -Xms1g -Xmx2g -XX:+UseParallelGC \
    -cp "$(dirname "$(readlink -f "$load_baton")")/../lib/*" scripts/measuring/StoredTopic.java \
    "$bootstrap" "$BACKLOG_MB" "$STORED_PARTITIONS" "$@" 2>"$work/stored.log" ||
    fail "the stored topic's $1 failed: $(grep -m 2 Exception "$work/stored.log")"
}

# Prints a program that takes a folder out of the page cache.
evictor() {
  [[ -x $work/evict ]] || gcc -O2 -o "$work/evict" scripts/measuring/evict.c
  echo "$work/evict"
}

fill_stored_topic() {
  [[ $RECORDS =~ ^(json|random)$ && $BATCHES =~ ^(single|small|large)$ ]] ||
    fail "RECORDS must be json or random, and BATCHES single, small or large"
  stored_topic fill "$RECORDS" "$BATCHES" >/dev/null
  echo "$system $job: $BACKLOG_MB MB of $RECORDS records in $BATCHES batches, over $STORED_PARTITIONS partitions"
}

job_catch_up() {
  require_disk_mb $((BACKLOG_MB * 4))
  servers_up
  fill_stored_topic
  local cpu_s rate
  cpu_s=$(server_cpu_s)
  rate=$(stored_topic read "$(evictor)" "$work" | tail -n 1)
  echo "  Eight consumers read $rate MB/s from a cold cache." \
    "A GB cost the servers $(calc "($(server_cpu_s) - $cpu_s) / 3 / $BACKLOG_MB * 1e5 | round / 100") CPU s"
}

job_copy() {
  [[ $system == baton ]] || fail "this job runs only on Baton"
  require_disk_mb $((BACKLOG_MB * 7))
  servers_up spare
  fill_stored_topic
  # The first moves compile the code, and touch the memory, that a long copy goes on using.
  local round
  for round in first warm; do
    timed_copy old new "$round"
    timed_copy new old "$round"
  done
  stored_topic read >/dev/null
}

# The load stays on the new nodes, which first give the stored topic away and then take it back.
job_copy_live() {
  [[ $system == baton ]] || fail "this job runs only on Baton"
  require_disk_mb $((BACKLOG_MB * 7))
  servers_up spare
  fill_stored_topic
  timed_copy old new first
  run_load control "$@"
  report control summary
  copy_under_load giving new old "$@"
  copy_under_load taking old new "$@"
  stored_topic read >/dev/null
}

# copy_under_load NAME FROM TO BENCH_OPTION...
copy_under_load() {
  start_load "$1" "${@:4}"
  timed_load=$1 MOVE_OPTIONS="$MOVE_OPTIONS --topics stored" timed_copy "$2" "$3" "under load"
  finish "$1"
  report "$1" summary
}

# timed_copy FROM TO LABEL: moves everything, and reports on the middle 80% of the bytes.
timed_copy() {
  local source_s target_s sampler written_mb
  "$(evictor)" "$work"
  source_s=$(cluster_cpu_s "$1") target_s=$(cluster_cpu_s "$2") written_mb=$(cluster_written_mb "$2")
  sample_copied "$2/*" >"$work/copied" &
  sampler=$!
  start_move "$1" "$2"
  begin ${timed_load:+"$timed_load"}
  await_move >"$work/move-times"
  source_s=$(calc "$(cluster_cpu_s "$1") - $source_s") target_s=$(calc "$(cluster_cpu_s "$2") - $target_s")
  kill_tree "$sampler"
  [[ ${timed_load:-} ]] || await_merges "$2"
  written_mb=$(calc "$(cluster_written_mb "$2") - $written_mb")
  copied_summary | jq -r --argjson written "$written_mb" --arg load "${timed_load:-}" --arg title "$1 to $2, $3" --argjson source "$source_s" --argjson target "$target_s" \
    --argjson nodes "$(find "$work/realm/$2" -name node.properties | wc -l)" --arg times "$(<"$work/move-times")" '
    "  \($title): \(.rate / $nodes | round) MB/s a node, \(.mb / ($source + $target) | round) MB/s a core. " +
    (if $load == "" then "The target wrote \($written / .mb * 100 | round / 100) bytes for a byte. " else "" end) +
    "CPU s a GB: source \($source / .mb * 1e4 | round / 10), target \($target / .mb * 1e4 | round / 10). \($times)"'
}

job_refill() {
  [[ $system == baton ]] || fail "this job runs only on Baton"
  require_disk_mb $((BACKLOG_MB * 4))
  servers_up
  fill_stored_topic
  run_load control "$@"
  start_load refill "$@"
  kill_node 1002
  rm -rf "$work/realm/old/1002/data"
  "$(evictor)" "$work"
  sample_copied old/1002 >"$work/copied" &
  local sampler=$!
  baton_local start "$work/realm" 1002
  begin refill
  await_status '.degraded + .unavailable == 0'
  finish refill
  kill_tree "$sampler"
  report control summary
  report refill summary
  copied_summary | jq -r '"  The emptied node copied \(.mb | round) MB at \(.rate | round) MB/s"'
  stored_topic read >/dev/null
}

# What Linux counts of a cluster's writes to disks.
cluster_written_mb() {
  cut -d' ' -f1 "$work/realm/$1"/*/process | xargs -I{} cat /proc/{}/io | awk '/^write_bytes/ {mb += $2 / 1e6} END {printf "%d\n", mb}'
}

# await_merges CLUSTER: until it writes next to nothing.
await_merges() {
  local before=-10
  while (($(cluster_written_mb "$1") >= before + 10)); do
    before=$(cluster_written_mb "$1")
    sleep 2
  done
}

cluster_cpu_s() {
  local pids
  mapfile -t pids < <(cut -d' ' -f1 "$work/realm/$1"/*/process)
  cpu_s_of "${pids[@]}"
}

# sample_copied CLUSTER/NODE_GLOB: prints the time and what those nodes have copied, until it is killed.
sample_copied() {
  local config
  while sleep 0.2; do
    for config in $(compgen -G "$work/realm/$1/node.properties"); do admin /metrics "$config" || true; done |
      awk -v now="$EPOCHREALTIME" '/^baton_history_copied_bytes_total/ {mb += $NF / 1e6} END {printf "[%s, %d]\n", now, mb}'
  done
}

copied_summary() {
  jq -s '.[0][1] as $before | (.[-1][1] - $before) as $mb
    | (map(select(.[1] <= $before + 0.1 * $mb))[-1]) as $from | (map(select(.[1] >= $before + 0.9 * $mb))[0]) as $to
    | {$mb, rate: (($to[1] - $from[1]) / ($to[0] - $from[0]))}' "$work/copied"
}
