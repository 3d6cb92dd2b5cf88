# The whole runbook for coming from Apache Kafka, under a load that is told only of Kafka.

job_adopt() {
  kafka_and_realm_up
  start_load load --planned --max-wait "${MAX_WAIT_MS}ms" --client-log "$work/clients.log" --read-back "$new_bootstrap" "$@"
  begin load
  adopt_and_kill_kafka
  finish load
  report_waits load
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
  adoption_step "Released" move release --accept clients # Which Kafka 3.9 needs.
  adoption_step "Retired" retire kafka --wait --timeout "$MOVE_TIMEOUT"
  ((status)) || { scripts/kafka-local down "$work/kafka" && sleep 10; }
}

# Sets `bootstrap` to Kafka's addresses, and `new_bootstrap` to Baton's.
kafka_and_realm_up() {
  # shellcheck disable=SC2317,SC2329 # It replaces the one that clean_up calls.
  servers_down() {
    scripts/kafka-local down "$work/kafka"
    "$baton" local down "$work/realm" &>/dev/null || true
  }
  bootstrap=$(source scripts/measuring/kafka.sh && system=kafka brokers_up --brokers "$OLD_NODES")
  printf 'bootstrap.servers=%s\nbootstrap.controllers=127.0.0.1:%s\n' "$bootstrap" $((KAFKA_PORT + 100)) >"$work/kafka.properties"
  baton_local up "$work/realm" ${HEAP:+--heap "$HEAP"} --base-port "$BASE_PORT" --cluster new --nodes "$NEW_NODES" \
    --store packs --adopt "$work/kafka.properties"
  new_bootstrap=$(sed -n 's/^kafka.listen=//p' "$work"/realm/new/*/node.properties | paste -sd,)
}

# adoption_step TITLE COMMAND_WORD...: does nothing once a step has failed.
adoption_step() {
  ((status == 0)) || return 0
  if { "$baton" "${@:2}" --local "$work/realm" &&
    "$baton" move wait --local "$work/realm" --phase 'done' --timeout "$MOVE_TIMEOUT"; } &>"$work/move.log"; then
    echo "$1 after $(seconds_since "$began") s"
  else
    echo "FAILED: baton ${*:2}: $(tail -n 1 "$work/move.log")"
    status=1
  fi
}
