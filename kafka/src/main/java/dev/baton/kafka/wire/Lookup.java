package dev.baton.kafka.wire;

/** What a client is told the address of, by Metadata or by FindCoordinator. */
public enum Lookup {
  LEADERS,
  COORDINATOR
}
