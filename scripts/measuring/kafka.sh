# How to run Apache Kafka. Its reassignment between the brokers of one cluster stands in for a move.

move_options=()

old_brokers() { seq -s, 0 $((OLD_NODES - 1)); }

new_brokers() { seq -s, "$OLD_NODES" $((OLD_NODES + NEW_NODES - 1)); }

# Network threads, fetch sessions and the accept queue are sized for thousands of clients.
brokers_up() {
  local cores=$(($(taskset -c "$SERVER_CORES" nproc) / OLD_NODES)) setting
  local options=(--port "$KAFKA_PORT" ${HEAP:+--heap "$HEAP"} "$@")
  for setting in num.network.threads=$((cores > 3 ? cores : 3)) socket.listen.backlog.size=4096 \
    max.incremental.fetch.session.cache.slots=100000 log.segment.delete.delay.ms=1000 $KAFKA_SETTINGS; do
    options+=(--set "$setting")
  done
  [[ $system == kafka ]] || options+=(--fsync)
  taskset -c "$SERVER_CORES" scripts/kafka-local up "$work/kafka" "${options[@]}" 2>"$work/up.log" ||
    fail "$(tail -n 1 "$work/up.log")"
}

# The spare brokers are cordoned, so that new topics avoid them.
servers_up() {
  local brokers=$OLD_NODES
  [[ ${1:-} != spare ]] || brokers=$((OLD_NODES + NEW_NODES))
  bootstrap=$(brokers_up --brokers "$brokers" | cut -d, -f"1-$OLD_NODES")
  [[ ${1:-} != spare ]] || kafka_admin cordon "$(new_brokers)"
}

servers_down() { scripts/kafka-local down "$work/kafka"; }

# Brokers fetch from each other at their clients' port, so those packets cannot be told apart.
peer_packets() { :; }

server_pids() {
  local pid
  cat "$work"/kafka/*/pid | while read -r pid; do [[ ! -e /proc/$pid ]] || echo "$pid"; done
}

move_there() { kafka_admin reassign "$(new_brokers)" "$BATCH"; }

move_back() { kafka_admin reassign "$(old_brokers)" "$BATCH"; }

# The old brokers are the controllers too, so they stay.
switch_old_off() { sleep 3; }

kill_node() {
  kill -KILL "$(<"$work/kafka/1/pid")"
  kafka_admin await-short
}

restart_node() {
  brokers_up >/dev/null &
  kafka_admin await-whole
}

check_move() { :; }

longest_turns() { :; }

written_bytes() { :; }
