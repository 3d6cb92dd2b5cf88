package dev.baton.kafka.rejoin;

import dev.baton.core.model.BarrierRequest.NoticeOfRejoin;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Decides when a member is made to rejoin its group, and prepares that.
 *
 * <p>kafkajs, kafka-go and an idle Sarama follow a coordinator only by rejoining, and kafkajs a
 * leader too. They then forget their positions. Where one has no commit and starts at the latest
 * offset, it asks for the end again, and skips what came meanwhile. So this node forwards such a
 * member's requests, and sends it on only once it has commits, or the node must go.
 */
public final class Rejoins {
  /** For how long after a change, or after a member is sent away, its rejoin is no rebalance. */
  static final long AFTER_CHANGE_MS = 120_000;

  /** By then a consumer has found a partition's new leader. */
  private static final long SETTLING_MS = 5_000;

  /** For the records that are on their way to be handled. */
  private static final long HANDLING_MS = 200;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final FetchPauses pauses;
  private final Map<Client, Long> sentAwayAtMs = new WeakHashMap<>();

  public Rejoins(Mirror mirror, MetadataCache metadataCache, Leaders leaders, FetchPauses pauses) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
    this.pauses = pauses;
  }

  /** Whether a change may be what makes this client join its group. */
  public boolean mayBeForced(Client client) {
    return client.profile().has(Trait.REJOINS_TO_FOLLOW)
        && (isWithin(AFTER_CHANGE_MS, leaders.lastChangeMs())
            || isWithin(AFTER_CHANGE_MS, pauses.untilMs(client)));
  }

  /** Whether some consumers may be between two leaders, which is a bad time to rejoin. */
  public boolean areLeadersSettling() {
    return isWithin(SETTLING_MS, leaders.lastChangeMs());
  }

  /** Whether to forward the heartbeat of a member whose coordinator is elsewhere. */
  public boolean keepsMember(Client client) {
    ClientProfile profile = client.profile();
    return profile.has(Trait.REJOINS_TO_FOLLOW) && !profile.uncommitted().isEmpty() && keep(client);
  }

  /**
   * Whether to serve a fetch for a partition that is led elsewhere. A fetch does not show whether
   * its group has commits. kafkajs turns to the leader with no rejoin at its next metadata refresh.
   */
  public boolean keepsFetcher(Exchange fetch) {
    return fetch.client().profile().rejoinsIfFetchIsRefused() && keep(fetch.client());
  }

  /**
   * Runs the step that refuses a heartbeat once the member's fetches {@linkplain FetchPauses
   * pause}. kafkajs then sends one more for each of its partitions before it rejoins, so those do
   * not wait.
   */
  public void beforeSendingAway(Client client, PartitionId shard, Runnable step) {
    Long lastMs = sentAwayAtMs.put(client, mirror.scheduler().nowMs());
    boolean isRepeat = lastMs != null && isWithin(FetchPauses.PAUSE_MS, lastMs);
    if (client.profile().has(Trait.REJOINS_TO_FOLLOW) && !isRepeat) {
      afterPause(client, shard, step);
    } else {
      step.run();
    }
  }

  /** The same for a fetch that is refused with NOT_LEADER_OR_FOLLOWER. */
  public void beforeRefusing(Exchange fetch, PartitionId partition, Runnable step) {
    if (fetch.client().profile().rejoinsIfFetchIsRefused()) {
      afterPause(fetch.client(), partition, step);
    } else {
      step.run();
    }
  }

  /** A fetch that began before this time is to get no records. */
  public long pausedUntilMs(Exchange fetch) {
    return fetch.client().profile().fetchesForRejoiner()
        ? pauses.untilMs(fetch.client())
        : ClientProfile.NEVER;
  }

  public boolean isPaused(Client client) {
    return client.profile().has(Trait.REJOINS_TO_FOLLOW) && isWithin(0, pauses.untilMs(client));
  }

  /** The listener runs on this loop, whenever some consumer's fetches begin to pause. */
  public void onPause(Runnable listener) {
    mirror.<Boolean>ask((_, tell) -> pauses.onBegin(() -> tell.accept(true)), _ -> listener.run());
  }

  private void afterPause(Client client, PartitionId partition, Runnable step) {
    var gather = new Gather();
    String name = FetchPauses.nameOf(client);
    mirror.ask((_, _) -> pauses.begin(name), _ -> {});
    for (int node : metadataCache.serving().keySet()) {
      if (node != mirror.self().getId()) {
        var notice = new NoticeOfRejoin(node, name, /* willRejoin= */ true);
        mirror.call(partition, notice.toRequest(), gather.part(_ -> {}));
      }
    }
    gather.then(() -> mirror.scheduler().after(HANDLING_MS, step));
  }

  private boolean keep(Client client) {
    boolean stays = !mirror.isDraining() && !mirror.isAboutToStop();
    if (stays) {
      client.profile().kept(mirror.scheduler().nowMs());
    }
    return stays;
  }

  private boolean isWithin(long spanMs, long timeMs) {
    return timeMs > mirror.scheduler().nowMs() - spanMs;
  }
}
