package dev.baton.kafka.shedding;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.Endpoints;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Makes an idempotent Java 4 producer give up its requests to a silent node. Only {@code
 * REBOOTSTRAP_REQUIRED} does that: it closes the connections to all listed nodes, and starts again
 * from {@code bootstrap.servers}. Those may be gone, and if it picks the silent node among them,
 * all its partitions wait. But it prefers an open connection, and keeps connections by node id,
 * where its first bootstrap address is node -1. So it is given one under that id first:
 *
 * <pre>
 *    Metadata arrives on    The answer lists                So the producer
 * 1  an old connection      only this node, as node -1      opens a spare connection to it
 * 2  the spare              all nodes, the silent one too   leaves the spare open and unlisted
 * 3  the old connection     REBOOTSTRAP_REQUIRED            closes all but the spare
 * 4  the spare              the truth                       sends its batches again
 * </pre>
 *
 * The first two answers show the silent node's partitions without a leader, so that the producer
 * asks again, 100 ms later. It picks the connection. If that is an old one to another node, that
 * node takes step 1, and the same spare step 2 again. After step 3 it has no old connection left.
 *
 * <p>Its true bootstrap connections might lead to the silent node, and would be picked in steps 1
 * and 4. So those are always closed soon after its start.
 */
final class Rebootstrap {
  private static final int FIRST_BOOTSTRAP_ID = -1;

  /**
   * A client counts its requests on all connections, and may open several bootstrap connections.
   * Later ones are left open: each close makes an idle client connect again, to refresh.
   */
  private static final int LAST_BOOTSTRAP_CORRELATION_ID = 6;

  /** How often an unused connection is looked at, and for how long it must have been quiet. */
  private static final long UNUSED_MS = 1_000;

  /** A JVM that is starting can take seconds from its handshake to its first request. */
  private static final long STARTING_MS = 3_000;

  /** A producer that has not taken all steps by then is told the truth. */
  private static final long STEPS_MS = 2_000;

  /**
   * A producer with many connections would seldom pick the same one again, so it is left no other.
   */
  private static final int ROUNDS_WITH_ALL_NODES = 2;

  /** One producer's way through the steps, as this node sees it. */
  static final class Attempt {
    final Client old;
    final long untilMs;
    int rounds;
    volatile boolean finished;

    Attempt(Client old, long untilMs) {
      this.old = old;
      this.untilMs = untilMs;
    }
  }

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final MetadataCache metadataCache;
  private final Set<Integer> silentNodes = new HashSet<>();
  private final Set<PartitionId> failedOver = new HashSet<>();
  private final Set<Integer> failedOverTopics = new HashSet<>();

  // Each of these has at most one entry for each connection that has been open in the outage.
  private final Set<Client> producers = new HashSet<>();
  private final Set<Client> enrolledAgain = new HashSet<>();
  private final Set<Client> unused = new HashSet<>();
  private final Map<Client, Attempt> attemptsByOld = new HashMap<>();
  private final Map<Client, Attempt> attemptsBySpare = new HashMap<>();
  private final Map<ClientName, Queue<Attempt>> awaitingSpare;

  /** Bootstrap connections, until they are closed or turn out to be others. */
  private final Set<Client> closing = new HashSet<>();

  Rebootstrap(Mirror mirror, MetadataCache metadataCache, SharedByLoops shared) {
    this.awaitingSpare = shared.awaitingSpare;
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.metadataCache = metadataCache;
  }

  /** For a connection that has sent ApiVersions with this correlation id. */
  void closeIfBootstrap(Client client, int correlationId) {
    if (correlationId <= LAST_BOOTSTRAP_CORRELATION_ID
        && client.profile().has(Trait.OBEYS_REBOOTSTRAP)
        && closing.add(client)) {
      scheduler.after(UNUSED_MS, () -> closeIfUnused(client));
    }
  }

  void add(int silentNode, Set<PartitionId> partitions) {
    silentNodes.add(silentNode);
    failedOver.addAll(partitions);
    partitions.forEach(partition -> failedOverTopics.add(partition.topic()));
  }

  /** For each connection, when a node has fallen silent. */
  void enrol(Client client) {
    ClientProfile profile = client.profile();
    if (!profile.has(Trait.OBEYS_REBOOTSTRAP)) {
      return;
    }
    if (profile.isIdempotentProducer()) {
      producers.add(client);
    } else if (!profile.hasDoneWork()) {
      unused.add(client);
    }
  }

  /**
   * A gap shows that a batch is still stuck, as when a node that had yet to miss the silent one has
   * answered between steps. Each connection gets one more try.
   */
  void enrolAgain(Client client, PartitionId partition) {
    Attempt attempt = attemptsByOld.get(client);
    if (failedOver.contains(partition)
        && client.profile().has(Trait.OBEYS_REBOOTSTRAP)
        && !producers.contains(client)
        && (attempt == null || !isUnderWay(attempt))
        && enrolledAgain.add(client)) {
      producers.add(client);
    }
  }

  void clear() {
    enrolledAgain.clear();
    silentNodes.clear();
    failedOver.clear();
    failedOverTopics.clear();
    producers.clear();
    unused.clear();
    attemptsByOld.clear();
    attemptsBySpare.clear();
    awaitingSpare.values().removeIf(attempts -> attempts.stream().noneMatch(this::isUnderWay));
  }

  MetadataResponseData answer(Client client, MetadataResponseData truth) {
    if (!client.profile().has(Trait.OBEYS_REBOOTSTRAP)
        || truth.topics().stream().noneMatch(this::hasFailedOver)) {
      return truth;
    }
    if (producers.remove(client)) {
      return offerSpare(client, truth);
    }
    Attempt onOld = attemptsByOld.remove(client);
    if (onOld != null && isUnderWay(onOld)) {
      onOld.finished = true;
      return new MetadataResponseData().setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code());
    }
    Attempt onSpare = attemptOfSpare(client);
    if (onSpare != null) {
      if (!isUnderWay(onSpare)) {
        return truth;
      }
      return withSilentNodes(client, truth, onSpare.rounds++ < ROUNDS_WITH_ALL_NODES);
    }
    if (unused.remove(client)) {
      // It may be a producer's, between steps. That must ask on a connection that has produced.
      client.closeAfterAnswers();
      return withSilentNodes(client, truth, true);
    }
    return truth;
  }

  private MetadataResponseData offerSpare(Client client, MetadataResponseData truth) {
    var attempt = new Attempt(client, scheduler.nowMs() + STEPS_MS);
    attemptsByOld.put(client, attempt);
    awaitingSpare
        .computeIfAbsent(new ClientName(client), _ -> new ConcurrentLinkedQueue<>())
        .add(attempt);
    var brokers = new MetadataResponseBrokerCollection();
    brokers.add(
        metadataCache
            .endpoints(client.usedListener())
            .of(mirror.self())
            .toBroker()
            .setNodeId(FIRST_BOOTSTRAP_ID));
    return withoutNewLeaders(truth).setBrokers(brokers);
  }

  private MetadataResponseData withSilentNodes(
      Client client, MetadataResponseData truth, boolean allNodes) {
    Endpoints endpoints = metadataCache.endpoints(client.usedListener());
    var brokers = new MetadataResponseBrokerCollection();
    if (allNodes) {
      brokers = truth.brokers().duplicate();
    } else {
      brokers.add(endpoints.of(mirror.self()).toBroker());
    }
    for (int id : silentNodes) {
      Endpoint node = endpoints.known(id);
      if (node != null && brokers.find(id) == null) {
        brokers.add(node.toBroker());
      }
    }
    return withoutNewLeaders(truth).setBrokers(brokers);
  }

  private @Nullable Attempt attemptOfSpare(Client client) {
    Attempt attempt = attemptsBySpare.get(client);
    Queue<Attempt> awaiting = awaitingSpare.get(new ClientName(client));
    if (attempt != null || awaiting == null || client.profile().hasDoneWork()) {
      return attempt;
    }
    awaiting.removeIf(each -> !isUnderWay(each));
    attempt = awaiting.poll();
    if (attempt != null) {
      attemptsBySpare.put(client, attempt);
      scheduler.after(2 * STEPS_MS, () -> closeIfUnused(client));
    }
    return attempt;
  }

  private boolean isUnderWay(Attempt attempt) {
    return !attempt.finished && !attempt.old.isClosed() && scheduler.nowMs() < attempt.untilMs;
  }

  private boolean hasFailedOver(MetadataResponseTopic shown) {
    Topic topic = metadataCache.topic(shown.name(), shown.topicId());
    return topic != null && failedOverTopics.contains(topic.getNumber());
  }

  /** Answers share their lists of partitions, so those are replaced, not changed. */
  private MetadataResponseData withoutNewLeaders(MetadataResponseData response) {
    for (MetadataResponseTopic shown : response.topics()) {
      Topic topic = metadataCache.topic(shown.name(), shown.topicId());
      var partitions = new ArrayList<>(shown.partitions());
      partitions.replaceAll(
          partition ->
              failedOver.contains(MetadataCache.partition(topic, partition.partitionIndex()))
                  ? new MetadataResponsePartition()
                      .setPartitionIndex(partition.partitionIndex())
                      .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())
                      .setLeaderId(-1)
                  : partition);
      shown.setPartitions(partitions);
    }
    return response;
  }

  private void closeIfUnused(Client client) {
    if (client.isClosed() || client.profile().hasDoneWork()) {
      closing.remove(client);
      return;
    }
    if (client.quietMs() >= (client.profile().isPastHandshake() ? UNUSED_MS / 2 : STARTING_MS)) {
      client.closeIfQuiet();
    }
    scheduler.after(UNUSED_MS, () -> closeIfUnused(client));
  }
}
