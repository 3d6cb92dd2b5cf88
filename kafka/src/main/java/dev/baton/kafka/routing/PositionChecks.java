package dev.baton.kafka.routing;

import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a consumer must validate its position, by asking where its last epoch ended.
 *
 * <p>A consumer does so whenever it learns of a new leader epoch. That can find something only
 * after a <em>break</em>: the topic was recreated, or most members restarted together, perhaps on
 * snapshots. And in Java's KIP-848 consumer it is a race: if Metadata brings the epoch while {@code
 * poll()} decodes that partition's records, {@code poll()} throws and the group can skip records.
 *
 * <p>So Metadata gives Java 4 leader epochs only for a day after a break. Otherwise it leaves them
 * out, as the protocol allows. Batches and leader hints always have them: a hint comes only for a
 * partition of which the consumer holds no records. After that day, such a hint makes each new
 * connection validate, as its consumer may have slept through it. See journal/leader-epochs.md.
 */
public final class PositionChecks {
  /** Longer than any member's session, after which it starts again from its group's commits. */
  private static final long DEMANDED_MS = TimeUnit.DAYS.toMillis(1);

  /** The node that shows an epoch may have another clock than the one that demands it. */
  private static final long SHOWN_MS = DEMANDED_MS + TimeUnit.HOURS.toMillis(1);

  private static final short METADATA_OF_JAVA_4 = 13;
  private static final short FETCH_OF_JAVA_4 = 17;

  private PositionChecks() {}

  /**
   * Nothing in Metadata tells a consumer from a producer, and one answer with epochs would start
   * the race.
   */
  public static boolean hidesEpochs(ClientProfile client, short metadataVersion) {
    return metadataVersion >= METADATA_OF_JAVA_4
        && client.has(Trait.RACES_WITH_VALIDATION)
        && client.produceVersion() < 0
        && !client.clientId().startsWith("producer-");
  }

  /** The wall-clock time until which even such a client is shown the partition's epoch. */
  public static long shownUntilMs(Topic topic, Route route) {
    return lastBreakMs(topic, route) + SHOWN_MS;
  }

  /** Whether a fetch that names this leader epoch, or -1, has yet to notice the last break. */
  public static boolean isDue(
      ClientProfile client, short fetchVersion, int epoch, Topic topic, Route route, long nowMs) {
    if (epoch < 0) {
      return isJava4(client, fetchVersion) && nowMs < lastBreakMs(topic, route) + DEMANDED_MS;
    }
    // kafka-python names the epoch of its last commit, and would be refused for good.
    return epoch < topic.getFirstEpoch()
        || (epoch < route.getRestart().getLeaderEpoch() && client.has(Trait.VALIDATES_POSITIONS));
  }

  public static boolean isJava4(ClientProfile client, short fetchVersion) {
    return fetchVersion >= FETCH_OF_JAVA_4 && client.has(Trait.RACES_WITH_VALIDATION);
  }

  /** Whether the partition has ever had a break. */
  public static boolean hasBreak(Topic topic, Route route) {
    return topic.getFirstEpoch() > 0 || route.hasRestart();
  }

  private static long lastBreakMs(Topic topic, Route route) {
    return Math.max(
        topic.getFirstEpoch() > 0 ? topic.getCreatedAtMs() : ClientProfile.NEVER,
        route.hasRestart() ? route.getRestart().getAtMs() : ClientProfile.NEVER);
  }
}
