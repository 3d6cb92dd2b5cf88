package dev.baton.sim.crowd;

import dev.baton.sim.world.Machine;
import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What producers and consumers have in common: connections, and keeping metadata fresh. */
final class JavaClient {
  static final long FIRST_RETRY_MS = 100;

  /** What this client believes of a partition. */
  static final class Route {
    final int number;
    final TopicPartition name;
    Uuid topicId = Uuid.ZERO_UUID;
    int leader = -1;
    int epoch = -1;

    Route(int number, TopicPartition name) {
      this.number = number;
      this.name = name;
    }
  }

  final String name;
  final InetAddress address;
  private final Crowd crowd;
  private final int maxInFlight;
  private final Runnable resume;
  private final Map<TopicPartition, Route> routes = new LinkedHashMap<>();
  private final Map<Integer, NodeLink> links = new TreeMap<>();
  private final Queue<Consumer<NodeLink>> awaitingAnyNode = new ArrayDeque<>(2);

  /** The node at each listed id's address. The two differ for bootstrap addresses. */
  private final Map<Integer, Integer> brokers = new TreeMap<>();

  private boolean refreshing;
  private boolean refreshWanted;
  private long refreshAllowedAtMs;
  private int fruitlessRefreshes;
  private long routesVersion;
  private @Nullable Runnable onStarted;

  /** {@code resume} runs whenever something that had to wait may have become possible. */
  JavaClient(Crowd crowd, String name, List<Integer> partitions, int maxInFlight, Runnable resume) {
    this.crowd = crowd;
    this.name = name;
    this.maxInFlight = maxInFlight;
    this.resume = resume;
    address = crowd.register(this);
    listBootstrap();
    for (int number : partitions) {
      routes.put(crowd.nameOf(number), new Route(number, crowd.nameOf(number)));
    }
  }

  static short version(ApiKeys api) {
    return (short)
        switch (api) {
          case API_VERSIONS -> 4;
          case METADATA, PRODUCE -> 13;
          case INIT_PRODUCER_ID -> 5;
          case FETCH -> 17;
          case FIND_COORDINATOR -> 6;
          case OFFSET_COMMIT -> 9;
          default -> throw new IllegalArgumentException("no client of a crowd sends " + api);
        };
  }

  /** Runs the action once the client knows the nodes. */
  void start(Runnable action) {
    onStarted = action;
    refreshMetadata();
  }

  Collection<Route> routes() {
    return routes.values();
  }

  /** It rises whenever a route may have changed. */
  long routesVersion() {
    return routesVersion;
  }

  boolean isBackingOff(int node) {
    return linkTo(node).isBackingOff();
  }

  Collection<NodeLink> links() {
    return links.values();
  }

  /** The leader's connection if it can take a request now. Otherwise this works towards that. */
  @Nullable NodeLink leaderOf(Route route) {
    if (!isListed(route.leader)) {
      refreshMetadata();
      return null;
    }
    return withRoom(route.leader);
  }

  @Nullable NodeLink withRoom(int node) {
    NodeLink link = linkTo(node);
    return link.open() && link.inFlight() < maxInFlight ? link : null;
  }

  Trail.Stage obstacle(Route route) {
    if (!isListed(route.leader)) {
      return Trail.Stage.METADATA;
    }
    return linkTo(route.leader).isReady() ? Trail.Stage.WINDOW : Trail.Stage.CONNECT;
  }

  /** Asks the node that has the fewest of its requests, as soon as one is ready. */
  <T> void askAnyNode(ApiMessage request, Class<T> type, Consumer<@Nullable T> answered) {
    awaitingAnyNode.add(link -> link.send(request, type, answered));
    askWhoIsReady();
  }

  /** Follows a refusal's hint of a newer leader, and says whether it did. */
  boolean onRefusal(Route route, Errors error, int leader, int epoch) {
    refreshMetadata();
    boolean follows =
        (error == Errors.NOT_LEADER_OR_FOLLOWER || error == Errors.FENCED_LEADER_EPOCH)
            && leader >= 0
            && epoch > route.epoch;
    if (follows) {
      routesVersion++;
      brokers.putIfAbsent(leader, leader);
      route.leader = leader;
      route.epoch = epoch;
    }
    return follows;
  }

  /** One request at a time, and ever more slowly while the answers bring nothing new. */
  void refreshMetadata() {
    refreshWanted = true;
    if (!refreshing) {
      refreshing = true;
      crowd.timeline.afterMs(
          Math.max(0, refreshAllowedAtMs - crowd.timeline.nowMs()), this::askForMetadata);
    }
  }

  void onKilled(Machine node) {
    links.values().stream().filter(it -> it.node.equals(node)).toList().forEach(NodeLink::drop);
  }

  void changed() {
    askWhoIsReady();
    resume.run();
  }

  private void askForMetadata() {
    var question = new MetadataRequestData().setAllowAutoTopicCreation(false);
    routes.keySet().stream()
        .map(TopicPartition::topic)
        .distinct()
        .forEach(
            it ->
                question.topics().add(new MetadataRequestData.MetadataRequestTopic().setName(it)));
    askAnyNode(question, MetadataResponseData.class, this::refreshed);
  }

  private void refreshed(@Nullable MetadataResponseData answer) {
    boolean news = false;
    if (answer != null && answer.errorCode() == Errors.REBOOTSTRAP_REQUIRED.code()) {
      rebootstrap();
    } else if (answer != null && !answer.brokers().isEmpty()) {
      news = learn(answer);
      leaveBootstrap();
      refreshWanted = routes.values().stream().anyMatch(it -> !isListed(it.leader));
    }
    fruitlessRefreshes = news ? 0 : fruitlessRefreshes + 1;
    refreshAllowedAtMs =
        crowd.timeline.nowMs()
            + crowd.backoffMs(FIRST_RETRY_MS, Math.max(0, fruitlessRefreshes - 1));
    refreshing = false;
    if (refreshWanted) {
      refreshMetadata();
    }
  }

  /** As the bench's clients do. The few bootstrap nodes would otherwise hold all connections. */
  private void leaveBootstrap() {
    Runnable started = onStarted;
    if (started != null) {
      onStarted = null;
      List.copyOf(links.values()).forEach(NodeLink::close);
      started.run();
    }
  }

  private void rebootstrap() {
    List<NodeLink> listed =
        brokers.keySet().stream().map(links::get).filter(Objects::nonNull).toList();
    listBootstrap();
    listed.forEach(NodeLink::drop);
  }

  private void listBootstrap() {
    brokers.clear();
    crowd.bootstrap.forEach(node -> brokers.put(-1 - brokers.size(), node));
  }

  private boolean isListed(int leader) {
    return leader >= 0 && brokers.containsKey(leader);
  }

  /** Returns whether an epoch rose. */
  private boolean learn(MetadataResponseData answer) {
    brokers.clear();
    // A simulated host's name is a letter and its node's id.
    answer
        .brokers()
        .forEach(it -> brokers.put(it.nodeId(), Integer.parseInt(it.host().substring(1))));
    routesVersion++;
    boolean rose = false;
    for (var topic : answer.topics()) {
      for (var partition : topic.partitions()) {
        Route route = routes.get(new TopicPartition(topic.name(), partition.partitionIndex()));
        if (route != null
            && (partition.leaderEpoch() >= route.epoch || partition.leaderEpoch() < 0)) {
          rose |= partition.leaderEpoch() > route.epoch;
          route.topicId = topic.topicId();
          route.leader = partition.leaderId();
          route.epoch = partition.leaderEpoch();
        }
      }
    }
    return rose;
  }

  private void askWhoIsReady() {
    while (!awaitingAnyNode.isEmpty()) {
      NodeLink link = leastLoaded();
      if (link == null || !link.open() || link.inFlight() >= maxInFlight) {
        return;
      }
      awaitingAnyNode.remove().accept(link);
    }
  }

  /** A connection with room, or else one under way, or else a new one. */
  private @Nullable NodeLink leastLoaded() {
    NodeLink best = null;
    NodeLink connecting = null;
    List<Integer> ids = List.copyOf(brokers.keySet());
    int first = crowd.dice.nextInt(ids.size());
    Integer unconnected = null;
    for (int i = 0; i < ids.size(); i++) {
      Integer node = ids.get((first + i) % ids.size());
      NodeLink link = links.get(node);
      if (link != null && link.isReady()) {
        boolean isBetter = link.inFlight() < (best == null ? maxInFlight : best.inFlight());
        best = isBetter ? link : best;
      } else if (link != null && link.isConnecting()) {
        connecting = link;
      } else if (link == null || !link.isBackingOff()) {
        unconnected = node;
      }
    }
    if (best != null || connecting != null) {
      return best != null ? best : connecting;
    }
    return unconnected == null ? null : linkTo(unconnected);
  }

  private NodeLink linkTo(int node) {
    NodeLink known = links.get(node);
    // An open connection stays, wherever its id is listed now.
    if (known != null && known.isClosed() && known.node.id() != brokers.getOrDefault(node, node)) {
      links.remove(node);
    }
    return links.computeIfAbsent(
        node,
        _ -> new NodeLink(crowd, this, crowd.realm.machine(brokers.getOrDefault(node, node))));
  }
}
