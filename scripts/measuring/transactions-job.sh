# One stock producer's transactions, back to back, on both systems.

# Java 4.4 leaves it to brokers to enrol partitions, as in KIP-890. Java 2.8 does that itself.
job_transactions() {
  local version artifact
  for version in $JAVA_CLIENTS; do
    for artifact in "org.apache.kafka:kafka-clients:$version" org.slf4j:slf4j-{api,simple}:2.0.20; do
      scripts/mvn -q -N org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
        -Dartifact="$artifact" -DoutputDirectory="$work/data/java-$version" >&2
    done
  done
  servers_up
  echo "$system transactions a second, and a transaction's median / p99 / longest in ms:"
  for version in $JAVA_CLIENTS; do
    taskset -c "$CLIENT_CORES" "$jdk/bin/java" -cp "$work/data/java-$version/*" \
      -Dorg.slf4j.simpleLogger.defaultLogLevel=error \
      scripts/measuring/Transactions.java "$bootstrap" "$SECONDS_TIMED" "$version"
  done
}
