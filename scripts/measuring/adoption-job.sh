# The whole runbook for coming from Apache Kafka, under a load that is told only of Kafka.

job_adopt() {
  kafka_and_realm_up
  start_load load --planned --max-wait "${MAX_WAIT_MS}ms" --client-log "$work/clients.log" --read-back "$new_bootstrap" "$@"
  begin load
  adopt_and_kill_kafka
  finish load
  report_waits load
}

# One line of each release that Baton accepts. After a colon comes an earlier metadata.version.
: "${KAFKA_RELEASES:=3.7.2 3.8.1 3.9.1 4.0.2 4.1.0 4.2.2 4.3.2 4.4.0 4.4.0:3.7}"

# It stops at the first release that fails.
job_adopt_faults() {
  local release
  for release in $KAFKA_RELEASES; do
    echo "Kafka $release"
    KAFKA_VERSION=${release%:*} adopt_under_faults "$release" "$@"
    ((status == 0)) || return 0
    KAFKA_VERSION=${release%:*} servers_down
    rm -rf "$work/realm" "$work/kafka"
  done
}

# adopt_under_faults RELEASE BENCH_OPTION...: the quorum is dynamic wherever the release allows.
adopt_under_faults() {
  local level=${1#*:} kafka=(--controllers 3) load=(--topics 12) fault
  [[ $1 != *:* ]] || kafka+=(--metadata-version "$level")
  [[ $level == 3.[78]* ]] || kafka+=(--dynamic)
  [[ $level != 3.* ]] || load+=(--group-protocol classic)
  kafka_and_realm_up "${kafka[@]}"
  start_load load --client-log "$work/clients.log" --read-back "$new_bootstrap" "${load[@]}" "${@:2}"
  begin load
  local take=(move start --from kafka --to new --hold --handoffs-per-second 6)
  for fault in broker_dies controller_dies node_dies; do
    meanwhile=$fault adoption_step "Adopted while a ${fault/_/ }" "${take[@]}"
    meanwhile=$fault adoption_step "Given back while a ${fault/_/ }" move back
  done
  fault=controller_dies
  [[ ${kafka[*]} != *--dynamic* ]] || fault=controller_is_replaced
  meanwhile=$fault adoption_step "Adopted while a ${fault//_/ }" "${take[@]}"
  adoption_step "Compared" move report
  release_and_kill_kafka
  finish load
  report load summary
}

broker_dies() { kafka_process_dies 1; }

controller_dies() { kafka_process_dies "$(active_controller)"; }

# Each node notes the quorum's leader in a file.
active_controller() { jq .leaderId "$work/kafka/0/data/__cluster_metadata-0/quorum-state"; }

# It stays away until Kafka has fenced it, which takes 9 s.
kafka_process_dies() {
  await_mid_move || return
  kill -KILL "$(<"$work/kafka/$1/pid")" || return
  sleep 12
  taskset -c "$SERVER_CORES" scripts/kafka-local up "$work/kafka" --heap "$HEAP" >/dev/null
}

# Baton's file names only the one that goes, so nodes must then find a new leader by themselves.
controller_is_replaced() {
  taskset -c "$SERVER_CORES" scripts/kafka-local replace "$work/kafka" --heap "$HEAP" >/dev/null || return
  kill -KILL "$(<"$work/kafka/$(active_controller)/pid")"
}

node_dies() {
  await_mid_move || return
  kill_node 1002 || return
  sleep 3
  restart_node 1002
}

await_mid_move() {
  local deadline=$((SECONDS + 60))
  until [[ $(admin /v1/move | jq '.held + .released > 0') == true ]]; do
    ((SECONDS < deadline)) || { echo "no partition has moved: $(admin /v1/move | jq -c '[.stuck[].cause]')" && return 1; }
    sleep 0.1
  done
}

job_adopt_applications() {
  local libraries
  libraries=$(application_libraries)
  kafka_and_realm_up
  taskset -c "$CLIENT_CORES" "$jdk/bin/java" -Xmx1g --enable-native-access=ALL-UNNAMED -cp "$libraries/*" \
    scripts/measuring/Applications.java "$bootstrap" "$new_bootstrap" "$work/applications" 2>"$work/applications.log" &
  load_pids["applications"]=$!
  await_warm applications
  begin applications
  adopt_and_kill_kafka
  touch "$work/applications.stop"
  wait "${load_pids["applications"]}" || status=1
}

# Prints the folder that has Kafka Streams and Connect, and fetches them if there is none.
application_libraries() {
  local version home artifact
  version=$(sed -n 's|.*<kafka.version>\(.*\)</kafka.version>.*|\1|p' pom.xml)
  home=$PWD/.kafka/applications-$version
  if [[ ! -d $home/lib ]]; then
    mkdir -p "$home"
    {
      echo '<project><modelVersion>4.0.0</modelVersion>'
      echo '<groupId>local</groupId><artifactId>applications</artifactId><version>1</version><dependencies>'
      for artifact in "org.apache.kafka "{kafka-streams,connect-runtime,connect-file}" $version" "org.slf4j slf4j-"{api,simple}" 2.0.20"; do
        xargs printf '<dependency><groupId>%s</groupId><artifactId>%s</artifactId><version>%s</version></dependency>' <<<"$artifact"
      done
      echo '</dependencies></project>'
    } >"$home/pom.xml"
    scripts/mvn -q -f "$home/pom.xml" -DoutputDirectory="$home/partial" -DexcludeArtifactIds=log4j-slf4j-impl \
      org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies >&2 || fail "cannot fetch Kafka Streams and Connect"
    mv "$home/partial" "$home/lib"
  fi
  echo "$home/lib"
}

adopt_and_kill_kafka() {
  sleep 10 # The timeline then begins with the waits on Kafka.
  adoption_step "A first wave" move start --from kafka --to new --share 5% --hold
  adoption_step "Adopted" move start --from kafka --to new --hold
  adoption_step "Given back" move back
  adoption_step "Adopted again" move start --from kafka --to new --hold
  release_and_kill_kafka
}

release_and_kill_kafka() {
  adoption_step "Released" move release --accept clients # Which Kafka 3 needs.
  adoption_step "Retired" retire kafka --wait --timeout "$MOVE_TIMEOUT"
  ((status)) || { scripts/kafka-local down "$work/kafka" && sleep 10; }
}

# kafka_and_realm_up [KAFKA_LOCAL_OPTION...]: sets `bootstrap` to Kafka's addresses, and `new_bootstrap` to Baton's.
kafka_and_realm_up() {
  # shellcheck disable=SC2317,SC2329 # It replaces the one that clean_up calls.
  servers_down() {
    scripts/kafka-local down "$work/kafka"
    "$baton" local down "$work/realm" &>/dev/null || true
  }
  bootstrap=$(source scripts/measuring/kafka.sh && system=kafka brokers_up --brokers "$OLD_NODES" "$@")
  printf 'bootstrap.servers=%s\nbootstrap.controllers=127.0.0.1:%s\n' "$bootstrap" $((KAFKA_PORT + 100)) >"$work/kafka.properties"
  baton_local up "$work/realm" ${HEAP:+--heap "$HEAP"} --base-port "$BASE_PORT" --cluster new --nodes "$NEW_NODES" \
    --store packs --adopt "$work/kafka.properties"
  new_bootstrap=$(sed -n 's/^kafka.listen=//p' "$work"/realm/new/*/node.properties | paste -sd,)
}

# adoption_step TITLE COMMAND_WORD...: does nothing once a step has failed. `meanwhile` may name a fault.
adoption_step() {
  ((status == 0)) || return 0
  if { "$baton" "${@:2}" --local "$work/realm" && "${meanwhile:-true}" &&
    "$baton" move wait --local "$work/realm" --phase 'done' --timeout "$MOVE_TIMEOUT"; } &>"$work/move.log"; then
    echo "$1 after $(seconds_since "$began") s"
  else
    echo "FAILED: baton ${*:2}: $(tail -n 1 "$work/move.log")"
    status=1
  fi
}
