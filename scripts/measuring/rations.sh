# Gives Baton's nodes less CPU, disk or packets than they were using. RESOURCE is one of those three
# words, and NODE is a folder of the realm, such as old/1002.

# HTB shapes bytes. With every packet counted as at least this long, it shapes packets.
packet_bytes=60000
no_limit=1000000000

# prepare_rations RESOURCE: call it before the servers start.
prepare_rations() {
  if [[ $1 == packets ]]; then
    up_options=(--own-addresses)
  else
    node_preload=$work/rations.so
    gcc -shared -fPIC -O2 -o "$node_preload" scripts/measuring/rations.c
  fi
}

nodes_of() { (cd "$work/realm" && ls -d "$1"/[0-9]*); }

node_folder() { (cd "$work/realm" && ls -d -- */"$1") || fail "there is no node $1"; }

# meter RESOURCE: starts to measure what the old nodes use.
meter() {
  [[ $1 != packets ]] || queue_packets
  metered=$(used "$1") metered_at=$EPOCHREALTIME
}

# use_per_second RESOURCE: of the average old node, since `meter`.
use_per_second() { calc "($(used "$1") - $metered) / ($EPOCHREALTIME - $metered_at) / $OLD_NODES | ceil"; }

# By all the old nodes: nanoseconds, bytes or packets. Linux counts no write to memory.
used() {
  local node
  if [[ $1 == disk && ${DISK_ACCOUNT:-} ]]; then
    for node in $(nodes_of old); do (cd "$work/realm/$node" && realpath "$DISK_ACCOUNT"); done |
      sort -u | xargs -d '\n' -n 1 od -An -N8 -td8 | jq -s add
    return
  fi
  for node in $(nodes_of old); do
    case $1 in
      cpu) cut -d')' -f2 "/proc/$(pid_of "$node")/stat" | awk -v hz="$(getconf CLK_TCK)" '{printf "%.0f\n", ($12 + $13) * 1e9 / hz}' ;;
      disk) awk '/^write_bytes/ {print $2}' "/proc/$(pid_of "$node")/io" ;;
      packets) tc -s class show dev lo classid "1:${node#*/}" | awk '/ Sent / {print $4}' ;;
    esac
  done | jq -s 'add // 0'
}

# in_units RESOURCE AMOUNT_A_SECOND
in_units() {
  case $1 in
    cpu) echo "$(calc "$2 / 1e7 | round / 100") cores" ;;
    disk) echo "$(calc "$2 / 1e5 | round / 10") MB a second" ;;
    packets) echo "$2 packets a second" ;;
  esac
}

# ration RESOURCE AMOUNT_A_SECOND NODE...
ration() {
  local node
  for node in "${@:3}"; do
    if [[ $1 == packets ]]; then shape change "$node" "$2"; else echo "$2" >"$work/realm/$node/ration-$1"; fi
  done
}

# end_rations RESOURCE
end_rations() {
  local node
  for node in $(nodes_of old) $(nodes_of new 2>/dev/null); do
    if [[ $1 == packets ]]; then shape change "$node" "$no_limit"; else rm -f "$work/realm/$node/ration-$1"; fi
  done
}

# One queue for each node, which drops what does not fit, as a virtual machine's does. It takes what
# peers send to the node, and its clients' packets both ways, since they borrow its address.
queue_packets() {
  local node address
  tc qdisc show dev lo | grep -q htb && return
  tc qdisc add dev lo root handle 1: htb
  for node in $(nodes_of old) $(nodes_of new 2>/dev/null); do
    address=$(sed -n 's/^kafka.listen=\([0-9.]*\).*/\1/p' "$work/realm/$node/node.properties")
    shape add "$node" "$no_limit"
    tc qdisc add dev lo parent "1:${node#*/}" pfifo limit 1000
    tc filter add dev lo parent 1: protocol ip prio 1 u32 match ip dst "$address" flowid "1:${node#*/}"
  done
}

# shape add|change NODE PACKETS_A_SECOND
shape() {
  local burst=$((($3 / 100 < 1000 ? $3 / 100 + 2 : 1000) * packet_bytes))
  tc class "$1" dev lo parent 1: classid "1:${2#*/}" htb rate "$(($3 * packet_bytes))bps" \
    mpu "$packet_bytes" burst "$burst" cburst "$burst" quantum "$packet_bytes"
}
