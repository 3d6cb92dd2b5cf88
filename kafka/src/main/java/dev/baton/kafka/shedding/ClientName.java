package dev.baton.kafka.shedding;

import dev.baton.kafka.wire.Client;
import java.net.InetAddress;

/** All that connections of one client have in common. Several clients may share it. */
record ClientName(InetAddress address, String clientId, String software) {
  ClientName(Client client) {
    this(client.address(), client.profile().clientId(), client.profile().software());
  }
}
