package dev.baton.core.api;

import java.util.List;
import java.util.Map;

/**
 * A Kafka client, as all nodes together know it. Processes that share a client id, a user, a host
 * and a listener count as one.
 *
 * @param user empty where clients do not log in
 * @param listener the name of the one that it connects to
 * @param topics the first {@link #MAX_TOPICS} that it has written or read, in alphabetical order
 * @param connections those that are open now
 * @param messagesPerSecond that it has written, over the last 10 to 20 s
 * @param risks each is a short name, a colon and what it means
 * @param lastSeenMs when each cluster last had a request from it, in epoch milliseconds
 */
public record ClientStatus(
    String clientId,
    String user,
    String host,
    String listener,
    String library,
    List<String> topics,
    boolean moreTopics,
    List<String> groups,
    int connections,
    double messagesPerSecond,
    long readBytesPerSecond,
    List<String> risks,
    Map<String, Long> lastSeenMs) {
  public static final int MAX_TOPICS = 50;

  /** Positions run from zero to just below this, which JavaScript's numbers hold exactly. */
  public static final long POSITIONS = 1L << 40;

  /** A client's place in a listing, which is the same on every node. */
  public static long positionOf(long client) {
    return client & (POSITIONS - 1);
  }

  /** A client, for one line of text. */
  public static String nameOf(String clientId, String user, String host) {
    return "\"%s\" on %s%s".formatted(clientId, host, user.isEmpty() ? "" : " as " + user);
  }

  /**
   * Asks for one page of clients.
   *
   * @param cluster only those that this cluster has seen, unless it is empty
   * @param match only those with this text in their id, user, host, listener, library, topics or
   *     groups
   * @param from zero, or the last page's {@code next}
   */
  public record Query(String cluster, boolean atRisk, String match, long from) {}

  /**
   * Some clients, in no useful order. A page can be empty though more follow.
   *
   * @param next where the next page begins, or zero if this is the last
   * @param silentNodes nodes that are down, did not answer or run an earlier release
   */
  public record Page(List<ClientStatus> clients, long next, List<Integer> silentNodes) {}
}
