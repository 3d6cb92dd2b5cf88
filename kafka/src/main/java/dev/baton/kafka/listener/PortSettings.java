package dev.baton.kafka.listener;

import java.util.List;

/**
 * A node's listeners.
 *
 * @param leaseMs how long the node serves users without confirming their passwords and ACLs
 */
public record PortSettings(List<Listener> listeners, long leaseMs) {
  public static final long DEFAULT_LEASE_MS = 30_000;

  public static PortSettings of(Listener... listeners) {
    return new PortSettings(List.of(listeners), DEFAULT_LEASE_MS);
  }

  /** Whether ACLs apply to the clients of any listener. */
  public boolean hasAcls() {
    return listeners.stream().anyMatch(it -> it.authentication() != Listener.Authentication.NONE);
  }
}
