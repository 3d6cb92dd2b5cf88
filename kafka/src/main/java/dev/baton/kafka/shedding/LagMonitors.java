package dev.baton.kafka.shedding;

import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.baton.kafka.clients.AdminCalls;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.wire.Client;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Moves admin clients that keep asking about groups or offsets. librdkafka's repeats no call, and
 * addresses each from a cache that a close does not clear.
 *
 * <p>It looks a coordinator up again only when it fails to connect to it with a call waiting. So a
 * monitor that has been dismissed is turned away until its next call is due. Any other client with
 * the same {@link ClientName} is turned away too, from a node that leads nothing. But one failure
 * sends a monitor on, so a client that keeps dialling has nowhere else to go, and is let in.
 *
 * <p>It learns of new leaders only from the Metadata that it asks for when it connects. So one that
 * needs both is let back in first, and turned away after its next dismissal.
 *
 * <p>So is one that may be a consumer, as those are many, and often share a name with producers. A
 * consumer dials again at once. One failure makes it look its coordinator up, and not come back.
 */
public final class LagMonitors {
  /** By default, librdkafka's cache of leaders expires in this time. */
  private static final long REMEMBER_MS = 900_000;

  /** Long enough for a client that dials again at once. */
  private static final long REDIAL_MS = 300;

  /** What a client that is let back in asked of this node as a leader, and how often it called. */
  private record Lookups(Set<Integer> topics, long gapMs, long awaitedUntilMs) {
    Lookups after(Lookups earlier) {
      return new Lookups(
          Stream.concat(topics.stream(), earlier.topics.stream())
              .distinct()
              .limit(AdminCalls.MAX_TOPICS)
              .collect(toUnmodifiableSet()),
          Math.max(gapMs, earlier.gapMs),
          Math.max(awaitedUntilMs, earlier.awaitedUntilMs));
    }
  }

  /** The dials of one name that have been turned away in a row. */
  private record Dials(int count, long firstMs, long lastMs) {
    /** librdkafka dials again after 0.1, 0.3, 0.7 and 1.5 s. */
    private static final int INSISTENT_COUNT = 4;

    private static final long INSISTENT_MS = 500;
    private static final long LONGEST_GAP_MS = 1_500;

    Dials then(Dials next) {
      return next.lastMs - lastMs > LONGEST_GAP_MS
          ? next
          : new Dials(count + 1, firstMs, next.lastMs);
    }

    boolean areInsistent() {
      return count >= INSISTENT_COUNT && lastMs - firstMs >= INSISTENT_MS;
    }
  }

  private final LongSupplier nowMs;

  /** Only of names that are being turned away. */
  private final Map<ClientName, Dials> dials = new ConcurrentHashMap<>();

  /** Bounded by the connections that were dismissed in the last 12 s. */
  private final Map<ClientName, Long> turnedAwayUntilMs = new ConcurrentHashMap<>();

  /** Bounded by those that were dismissed since this node last led something. */
  private final Map<ClientName, Lookups> lookups = new ConcurrentHashMap<>();

  LagMonitors(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  /** For a client that has just said who it is. */
  public boolean turnsAway(Client client) {
    if (turnedAwayUntilMs.isEmpty()) {
      return false;
    }
    var name = new ClientName(client);
    if (!turnedAwayUntilMs.containsKey(name)) {
      return false;
    }
    long atMs = nowMs.getAsLong();
    Dials row = dials.merge(name, new Dials(1, atMs, atMs), Dials::then);
    return !(row.areInsistent() && dials.remove(name, row));
  }

  /** For one that is let in. If it was dismissed, its calls will come as seldom as before. */
  public void admitted(Client client) {
    Lookups before = lookups.isEmpty() ? null : lookups.get(new ClientName(client));
    if (before != null) {
      client.profile().adminCalls().cameBack(before.gapMs());
    }
  }

  /** The topics, by number, to add to the answer for a client that asks for brokers only. */
  public Set<Integer> topicsToTell(Client client) {
    Lookups before = lookups.isEmpty() ? null : lookups.get(new ClientName(client));
    return before == null ? Set.of() : before.topics();
  }

  void dismissed(Client client) {
    ClientProfile profile = client.profile();
    long untilMs = nowMs.getAsLong() + SheddingPolicy.nextCallAwaitedMs(profile);
    boolean mayBeConsumer = profile.keepsToCoordinator() && profile.mayBeConsumer();
    if (mayBeConsumer) {
      turnedAwayUntilMs.merge(new ClientName(client), nowMs.getAsLong() + REDIAL_MS, Math::max);
    }
    if (profile.keepsToLeader() || mayBeConsumer) {
      AdminCalls calls = profile.adminCalls();
      var latest = new Lookups(Set.copyOf(calls.untoldTopics()), calls.longestGapMs(), untilMs);
      lookups.merge(new ClientName(client), latest, (earlier, _) -> latest.after(earlier));
    } else if (profile.keepsToCoordinator()) {
      turnedAwayUntilMs.merge(new ClientName(client), untilMs, Math::max);
    }
  }

  /** Whether any monitor may have yet to call, and find out. */
  boolean isAwaitingAny() {
    return !turnedAwayUntilMs.isEmpty()
        || lookups.values().stream().anyMatch(it -> it.awaitedUntilMs() > nowMs.getAsLong());
  }

  /** For a node that has work again. */
  void forgetAll() {
    turnedAwayUntilMs.clear();
    lookups.clear();
  }

  void forgetExpired() {
    turnedAwayUntilMs.values().removeIf(untilMs -> untilMs <= nowMs.getAsLong());
    dials.keySet().retainAll(turnedAwayUntilMs.keySet());
    lookups.values().removeIf(it -> it.awaitedUntilMs() + REMEMBER_MS <= nowMs.getAsLong());
  }
}
