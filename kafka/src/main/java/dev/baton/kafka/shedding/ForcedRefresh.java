package dev.baton.kafka.shedding;

import static dev.baton.kafka.clients.ClientLibrary.Trait.DROPS_UNLISTED_BROKERS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.FETCHES_PAST_SILENT_BROKER;
import static dev.baton.kafka.clients.ClientLibrary.Trait.OBEYS_REBOOTSTRAP;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.roster.ClientLists;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.SilentNodes;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Clients;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntHashSet;
import org.apache.kafka.common.message.MetadataResponseData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees clients that are waiting for a silent node, which they would do for 30 s or more. This node
 * refuses one request of each of its own clients that uses a topic which has failed over, with
 * {@code NOT_LEADER_OR_FOLLOWER}, and the client refreshes its metadata. A close would not do: the
 * refresh would then go to the silent node, whose connection is still open.
 *
 * <p>That frees consumers, and producers that drop a broker once it is unlisted. Java's producer
 * needs a {@link Rebootstrap} too. Producers that a retry harms are left alone, and those that need
 * the node's answers are freed only once it is no longer expected back.
 *
 * <p>A client may use such a topic at the silent node alone, so those on that node's {@link
 * ClientLists list} are refused too. To refuse all clients would be a retry storm in the whole
 * realm, which chokes further nodes. See journal/overload.md.
 */
public final class ForcedRefresh {
  /** By then Java has given up on the silent node by itself. */
  private static final long OUTAGE_MS = 30_000;

  /** Batches that were sent behind the refused one are refused too, or each would be a gap. */
  private static final long REFUSING_MS = 30;

  private static final Logger LOG = LoggerFactory.getLogger(ForcedRefresh.class);

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final Clients clients;
  private final Rebootstrap rebootstrap;

  /** Only the protocol loop uses it. */
  private final ClientLists lists;

  private final Set<Integer> silentNodes = new HashSet<>();

  /** The connections that are yet to be refused, and when that began. Empty but in an outage. */
  private final Map<Client, Long> refusingSinceMs = new HashMap<>();

  private Scheduler.Timer end = () -> {};

  public ForcedRefresh(
      Mirror mirror,
      Clients clients,
      MetadataCache metadataCache,
      Leaders leaders,
      SharedByLoops shared,
      ClientLists lists) {
    this.lists = lists;
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.clients = clients;
    this.rebootstrap = new Rebootstrap(mirror, metadataCache, shared);
    leaders.onLeaderChange(new SilentNodes(mirror, leaders, this::begin)::onLeaderChange);
  }

  /** Whether to refuse this producer's batch. */
  public boolean refusesBatch(Client client) {
    ClientProfile profile = client.profile();
    if (!isDue(client)
        || profile.isHarmedByRetry()
        || (profile.isHarmedByUnknownOutcome() && isAnyExpectedBack())) {
      return false;
    }
    long nowMs = scheduler.nowMs();
    long sinceMs =
        refusingSinceMs.merge(client, nowMs, (old, now) -> old == ClientProfile.NEVER ? now : old);
    if (nowMs - sinceMs >= REFUSING_MS) {
      refusingSinceMs.remove(client);
      return false;
    }
    return true;
  }

  /**
   * Whether to refuse this fetch. An incremental one may name no partition, so the full one that
   * follows it is refused too.
   */
  public boolean refusesFetch(Client client, boolean full) {
    boolean due = isDue(client);
    if (due && full) {
      refusingSinceMs.remove(client);
    }
    return due;
  }

  /** For a batch that is refused because an earlier one has not arrived. */
  public void sawGap(Client client, PartitionId partition) {
    if (isOn()) {
      rebootstrap.enrolAgain(client, partition);
    }
  }

  /** Gives what to send in place of a true Metadata answer, which is mostly that answer. */
  public MetadataResponseData answerMetadata(Client client, MetadataResponseData truth) {
    return isOn() ? rebootstrap.answer(client, truth) : truth;
  }

  /** For an ApiVersions that names no node, as on a bootstrap connection or before Java 4.4. */
  public void mayBeBootstrap(Exchange exchange) {
    rebootstrap.closeIfBootstrap(exchange.client(), exchange.header().correlationId());
  }

  private void begin(int node, Set<PartitionId> failedOver) {
    LOG.info("Node {} is silent, so clients are told to look for new leaders", node);
    silentNodes.add(node);
    rebootstrap.add(node, failedOver);
    var topics = new IntHashSet();
    failedOver.forEach(partition -> topics.add(partition.topic()));
    var others = new ArrayList<Client>();
    for (Client client : clients.all()) {
      rebootstrap.enrol(client);
      if (client.profile().usage().mayUseAny(topics)) {
        refuseOnce(client);
      } else {
        others.add(client);
      }
    }
    end.cancel();
    end = scheduler.after(OUTAGE_MS, this::end);
    mirror.<Set<Long>>ask(
        (broker, answer) -> lists.find(broker, node, answer),
        listed -> {
          if (silentNodes.contains(node)) {
            others.stream().filter(it -> isAmong(it, listed)).forEach(this::refuseOnce);
          }
        });
  }

  private static boolean isAmong(Client client, Set<Long> keys) {
    KnownClient name = client.name();
    return name != null && keys.contains(name.key());
  }

  private void refuseOnce(Client client) {
    ClientProfile profile = client.profile();
    Client.Resident fetcher = client.resident();
    if (fetcher != null && profile.has(FETCHES_PAST_SILENT_BROKER)) {
      refusingSinceMs.put(client, ClientProfile.NEVER);
      fetcher.hurry();
    } else if (profile.isIdempotentProducer()
        && (profile.has(OBEYS_REBOOTSTRAP) || profile.has(DROPS_UNLISTED_BROKERS))) {
      refusingSinceMs.put(client, ClientProfile.NEVER);
    }
  }

  private boolean isAnyExpectedBack() {
    return mirror.stalledBrokers().stream().anyMatch(node -> silentNodes.contains(node.getId()));
  }

  private boolean isDue(Client client) {
    return isOn() && refusingSinceMs.containsKey(client);
  }

  /** A node that is heard again answers its clients by itself. */
  private boolean isOn() {
    if (silentNodes.isEmpty()) {
      return false;
    }
    silentNodes.removeIf(node -> !mirror.isSilent(node));
    if (silentNodes.isEmpty()) {
      end();
    }
    return !silentNodes.isEmpty();
  }

  private void end() {
    silentNodes.clear();
    refusingSinceMs.clear();
    rebootstrap.clear();
  }
}
