# How to run Apache Kafka. Its reassignment between the brokers of one cluster stands in for a move.

move_options=()

old_brokers() { seq -s, 0 $((OLD_NODES - 1)); }

new_brokers() { seq -s, "$OLD_NODES" $((OLD_NODES + NEW_NODES - 1)); }

brokers_up() {
  local options=(--port "$KAFKA_PORT" --heap "$HEAP" "$@")
  [[ $system == kafka ]] || options+=(--fsync)
  taskset -c "$SERVER_CORES" scripts/kafka-local up "$work/kafka" "${options[@]}"
}

# The spare brokers are cordoned, so that new topics avoid them.
servers_up() {
  local brokers=$OLD_NODES
  [[ ${1:-} != spare ]] || brokers=$((OLD_NODES + NEW_NODES))
  bootstrap=$(brokers_up --brokers "$brokers" | cut -d, -f"1-$OLD_NODES")
  [[ ${1:-} != spare ]] || kafka_admin cordon "$(new_brokers)"
}

servers_down() { scripts/kafka-local down "$work/kafka"; }

server_pids() {
  local pid
  for pid in $(cat "$work"/kafka/*/pid); do [[ ! -e /proc/$pid ]] || echo "$pid"; done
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
