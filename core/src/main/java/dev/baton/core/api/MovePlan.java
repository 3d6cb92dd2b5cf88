package dev.baton.core.api;

import java.util.List;

/**
 * What a move would take, and what stands in its way.
 *
 * @param partitions those that would change cluster, internal ones included
 * @param bytes the history that would cross between the clusters
 * @param replicaBytes what the target would store of it, before compression
 * @param handoffSeconds until every write goes to the target
 * @param seconds until the source is released
 * @param clients the kinds of connected client that a move may disturb
 */
public record MovePlan(
    String from,
    String to,
    int partitions,
    long bytes,
    long replicaBytes,
    long handoffSeconds,
    long seconds,
    List<Check> checks,
    List<Client> clients) {

  /** A move does not start while a check is {@code BLOCKED}. */
  public enum Result {
    OK,
    WARNING,
    BLOCKED
  }

  public record Check(String name, Result result, String detail) {}

  /** {@code software} is a library's name and version, as it gave them. */
  public record Client(String software, int connections, String example, String risk) {}
}
