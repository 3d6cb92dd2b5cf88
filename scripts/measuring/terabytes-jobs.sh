# Jobs about 80 TB of history, which no test machine holds: one has its counts, and one its rates.

shrink_factor=1024

# The load's options go to a small bench that runs throughout, beside the stored topic.
job_terabytes() {
  local BACKLOG_MB=3800 STORED_PARTITIONS=1200 RECORDS=random BATCHES=small NEW_NODES=3
  require_disk_mb 18000
  shrink_build
  servers_up spare
  began=$EPOCHREALTIME
  fill_stored_topic
  report_node old/1002 "Filled"
  start_load load --topics 1 --partitions 12 --producers 1 --groups 1 --lagging-groups 0 --rate 200 "$@"
  begin load
  age_node old/1002 80
  began=$EPOCHREALTIME
  move_there
  report_node new/2002 "Moved"
  age_node new/2002 60
  finish load
  report load summary
  stored_topic read-last 60
}

# Makes a copy of the build whose chunks, segments and packs are that much smaller. A write of the
# store is then one full pack, with a batch of each partition. The journal keeps its sizes.
shrink_build() {
  local build=$work/build
  cp -r "$(dirname "$(readlink -f "$baton")")/.." "$build"
  rm -rf "$build/cache"
  baton=$build/bin/baton
  # A chunk ends a batch or two beyond its limit, which makes about 16 KB.
  shrink_class core model/RetentionLimits 's|MAX_CHUNK_BYTES = 16 << 20|MAX_CHUNK_BYTES = 11 << 10|' \
    's|MIN_CHUNK_BYTES = 16 << 10|MIN_CHUNK_BYTES = 1|'
  shrink_class storage host/StorageSettings \
    "s|long unwrittenBytes = Math.*;|long unwrittenBytes = (8L << 30) / $shrink_factor;|" \
    "s|^        64 << 10,|4 << 10,|" \
    "s|Math.clamp(reserve / 16, .*),|(64 << 20) / $shrink_factor,|" \
    "s|Math.clamp(reserve / 3, .*),|(4L << 30) / $shrink_factor,|"
}

# shrink_class MODULE CLASS SED_COMMAND...
shrink_class() {
  local source=$work/${2#*/}.java change
  cp "$1/src/main/java/dev/baton/$1/$2.java" "$source"
  for change in "${@:3}"; do
    [[ $(sed -n "${change}p" "$source") ]] || fail "$2 has no line for $change"
    sed -i "$change" "$source"
  done
  "$jdk/bin/javac" -proc:none -nowarn -cp "$work/build/lib/*" -d "$work/classes/$1" "$source"
  "$jdk/bin/jar" --update --file "$work/build/lib/baton-$1"-*.jar -C "$work/classes/$1" .
}

# age_node NODE PERCENT: restarts it from a cold cache, empties it, and lowers the retention.
age_node() {
  local id=${1#*/} config=$work/realm/$1/node.properties
  kill_node "$id"
  "$(evictor)" "$work/realm/$1/data"
  began=$EPOCHREALTIME
  baton_local start "$work/realm" "$id" --no-wait
  until admin /metrics "$config" | grep -q '^baton_ready.* 1'; do sleep 0.2; done
  report_node "$1" "Started"
  await_status '.degraded + .unavailable == 0'

  kill_node "$id"
  rm -rf "$work/realm/$1/data"
  began=$EPOCHREALTIME
  baton_local start "$work/realm" "$id" --no-wait
  until admin /readyz "$config" >/dev/null; do sleep 1; done
  await_status '.degraded + .unavailable == 0'
  report_node "$1" "Repaired"

  began=$EPOCHREALTIME
  local before_mb
  before_mb=$(used_mb "$1")
  stored_topic retain "$2"
  until (($(used_mb "$1") < before_mb * 92 / 100)); do
    [[ $(calc "$(seconds_since "$began") < 180") == true ]] || fail "$1 has not freed the space of expired records"
    sleep 2
  done
  report_node "$1" "Expired"
}

# Files come and go meanwhile.
used_mb() { { du -sm --exclude='journal-*' "$work/realm/$1/data" 2>/dev/null || true; } | cut -f1; }

# report_node NODE STEP: the time since `began`, the longest turn of any node since the last report,
# and what this one holds.
report_node() {
  local seconds turn_ms data=$work/realm/$1/data
  seconds=$(seconds_since "$began")
  turn_ms=$(longest_turns | awk '$2 == "protocol" && $3 > most {most = $3} END {printf "%d", most * 1000}')
  echo "  $2 in $seconds s, with a longest turn of $turn_ms ms. $1 has" \
    "$(find "$data" -ignore_readdir_race -type f | wc -l) files of $(used_mb "$1") MB, a checkpoint of" \
    "$(find "$data" -ignore_readdir_race -name checkpoint -printf '%s\n' | jq '. / 1e5 | round / 10') MB," \
    "$("$jdk/bin/jcmd" "$(pid_of "$1")" GC.class_histogram | tee "$work/heap-${1#*/}-$2" |
      awk '$4 ~ /\.Chunk$/ {chunks = $2} $4 ~ /\.run\.Run$/ {runs = $2}
        /^Total/ {printf "%d chunks, %d runs and a live heap of %d MB", chunks, runs, $3 / 1e6}')"
  longest_turns >/dev/null # Those had the histogram's pause.
}

# Northwind's 90 targets each take 50,000 live messages a second, and 80 TB times 3 / 90 of history.
peak_rate=50000
peak_disk_bytes=240000000
history_mb=$((80000000 * 3 / 90))

# The nodes that have the catalog are the target here, as the load's topics start on them. A smaller
# RATION scales the load down with it, and the result up.
job_rationed_copy() {
  local OLD_STORE=packs NEW_STORE=segments NEW_NODES=3 RECORDS=random amount=${RATION:-$peak_disk_bytes}
  local load=("${share[@]}" --rate $((peak_rate * amount / peak_disk_bytes)) "$@")
  local MOVE_OPTIONS="$MOVE_OPTIONS --topics stored"
  prepare_machines
  servers_up spare
  fill_stored_topic
  start_move old new
  await_move >/dev/null
  # shellcheck disable=SC2046
  ration disk "$amount" $(nodes_of old) $(nodes_of new)
  run_load control "${load[@]}"
  report control summary

  start_load taking "${load[@]}"
  sample_written >"$work/written" &
  timed_load=taking timed_copy new old "on rations"
  kill_tree $!
  finish taking
  report taking summary
  project_hours "$amount"
  end_rations disk
  stored_topic read >/dev/null
}

# Prints the time and the bytes that the average target has written of each kind, until it is killed.
sample_written() {
  local config
  while sleep 1; do
    for config in "$work"/realm/old/*/node.properties; do admin /metrics "$config"; done |
      sed -n 's/^baton_disk_written_bytes_total.*kind="\([a-z_]*\)".* /\1 /p' |
      awk -v now="$EPOCHREALTIME" -v nodes="$OLD_NODES" -v used="$(used disk)" '{mb[$1] += $2 / 1e6 / nodes}
        END {printf "{\"time\": %s, \"used\": %f", now, used / 1e6 / nodes; for (kind in mb) printf ", \"%s\": %f", kind, mb[kind]; print "}"}'
  done
}

# A short run can put merges off, and a long one cannot: each live byte of a pack is merged once.
project_hours() {
  jq -rs --argjson up "$(calc "$peak_disk_bytes / $1")" --argjson mb "$history_mb" '
    .[0].history as $before | (.[-1].history - $before) as $all
    | (map(select(.history <= $before + 0.2 * $all))[-1]) as $from | (map(select(.history >= $before + 0.9 * $all))[0]) as $to
    | $to | with_entries(.value = (.value - $from[.key]) / ($to.time - $from.time) * $up)
    | ([.store - .merges, 0] | max) as $owed | map_values(round)
    | "  At full scale, in MB/s a node: \(.used) of the disk, of which history \(.history), journal \(.journal + .padding + .zeros), " +
      "checkpoints \(.checkpoints), store \(.store) and merges \(.merges), with \($owed | round) of merges put off",
      "  80 TB would reach 90 nodes in \($mb / (.history - $owed) / 360 | round / 10) hours"' "$work/written"
}
