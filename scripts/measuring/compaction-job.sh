# What compaction costs, on both systems.

# keyed_table fill|compact|check TOPIC
keyed_table() { stock_java KeyedTable "$1" "$2" "$TABLE_MB" "$TABLE_CODEC"; }

# The first table is compacted beside a load, which also warms the servers up. The second has them
# to itself, so that all their CPU is compaction's. Followers may end later than their leaders.
job_compaction() {
  local load=("${share[@]}" --scale 0.01 --rate 15000 "$@") seconds cpu_s
  require_disk_mb $((TABLE_MB * 8))
  KAFKA_SETTINGS="log.cleaner.backoff.ms=200 $KAFKA_SETTINGS"
  servers_up
  keyed_table fill first
  keyed_table fill second
  run_load alone "${load[@]}"
  start_load beside "${load[@]}" --warm-up 5s
  begin beside
  seconds=$(keyed_table compact first)
  finish beside
  report alone summary
  report beside summary
  echo "Beside the load, $TABLE_MB MB took $seconds s"

  cpu_s=$(server_cpu_s)
  seconds=$(keyed_table compact second)
  sleep 3
  cpu_s=$(calc "($(server_cpu_s) - $cpu_s) * 10 | round / 10")
  keyed_table check first
  keyed_table check second
  echo "Result: $TABLE_MB MB in $seconds s and $cpu_s s of all servers' CPU," \
    "$(calc "$TABLE_MB / $cpu_s | round") MB a second for a core;" \
    "ack p99 $(report beside '.latency.ack.p99Ms | ms') ms, and $(report alone '.latency.ack.p99Ms | ms') ms alone"
}
