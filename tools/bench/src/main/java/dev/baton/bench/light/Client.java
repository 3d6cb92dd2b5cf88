package dev.baton.bench.light;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.client.Count;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** What producers and consumers have in common: connections, and keeping metadata fresh. */
final class Client implements Connection.Listener {
  /** The software version of all light clients, and the client id of the consumers. */
  static final String BENCH = "baton-bench";

  private static final int SWEEP_EVERY_MS = 1_000;

  /** A stock client waits nine minutes, but a process has too few file descriptors for that. */
  private static final int UNUSED_CONNECTION_MS = 30_000;

  final Loop loop;
  final Routes routes;
  private final byte[] id;
  private final List<Node> bootstrap;
  private final int maxInFlight;
  private final Map<Integer, Connection> connections = new HashMap<>();
  private final Queue<Consumer<Connection>> waitingForAny = new ArrayDeque<>(2);
  private Runnable resume = () -> {};
  private boolean closed;

  private boolean refreshing;
  private boolean refreshWanted;
  private long refreshAllowedAtNanos;
  private long metadataExpiresAtNanos = Long.MAX_VALUE;
  private int fruitlessRefreshes;

  Client(String id, Loop loop, List<PartitionLedger> partitions, int maxInFlight) {
    this.id = id.getBytes(UTF_8);
    this.loop = loop;
    this.routes = new Routes(partitions);
    this.bootstrap = loop.bootstrap();
    this.maxInFlight = maxInFlight;
  }

  /** Runs {@code resume} whenever metadata or a connection has changed. */
  void start(Runnable resume) {
    this.resume = resume;
    loop.every(SWEEP_EVERY_MS, () -> !closed, this::sweep);
    refreshMetadata();
  }

  /**
   * The leader's connection if it can take a request now. Otherwise this works towards that, and
   * tells the trail what is in the way.
   */
  @Nullable Connection leaderOf(Route route, Trail trail) {
    Node leader = routes.leaderOf(route);
    if (leader == null) {
      trail.enter(Stage.METADATA, Trail.NO_NODE, loop.nowNanos());
      refreshMetadata();
      return null;
    }
    Connection connection = connectionTo(leader);
    boolean open = !closed && connection.open();
    if (open && connection.inFlight() < maxInFlight) {
      return connection;
    }
    trail.enter(open ? Stage.WINDOW : Stage.CONNECT, leader.id(), loop.nowNanos());
    return null;
  }

  Connection connectionTo(Node node) {
    Connection known = connections.get(node.id());
    if (known != null
        && known.node.port() == node.port()
        && known.node.host().equals(node.host())) {
      return known;
    }
    if (known != null) {
      known.drop();
    }
    Connection fresh = new Connection(node, id, loop, this);
    connections.put(node.id(), fresh);
    return fresh;
  }

  /** Asks whichever broker is least loaded, as soon as one is ready. */
  <R extends ApiMessage> void askAny(
      ApiMessage body, Class<R> type, Consumer<@Nullable R> answered) {
    waitingForAny.add(connection -> connection.send(body, type, answered));
    serveWaiting();
  }

  /** One request at a time, and ever more slowly while the answers bring nothing new. */
  void refreshMetadata() {
    refreshWanted = true;
    if (!refreshing) {
      refreshing = true;
      loop.at(
          refreshAllowedAtNanos,
          () -> askAny(routes.question(), MetadataResponseData.class, this::refreshed));
    }
  }

  /** Does nothing if the client has been closed by then. */
  void after(long ms, Runnable action) {
    loop.after(
        ms,
        () -> {
          if (!closed) {
            action.run();
          }
        });
  }

  Collection<Connection> connections() {
    return connections.values();
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    connections.values().forEach(Connection::close);
  }

  @Override
  public void changed() {
    if (!closed) {
      serveWaiting();
      resume.run();
    }
  }

  @Override
  public void disconnected() {
    refreshMetadata();
    changed();
  }

  private void refreshed(@Nullable MetadataResponseData answer) {
    loop.recorder.add(Count.METADATA_REQUESTS, 1);
    boolean news = false;
    if (answer != null && !answer.brokers().isEmpty()) {
      news = routes.update(answer);
      loop.latestBrokers = routes.brokers();
      refreshWanted = !routes.allHaveLeaders();
      metadataExpiresAtNanos = loop.nanosIn(Stock.METADATA_MAX_AGE_MS);
      connections.values().stream()
          .filter(each -> each.node.id() < 0 && each.inFlight() == 0)
          .forEach(Connection::close);
    }
    fruitlessRefreshes = news ? 0 : fruitlessRefreshes + 1;
    refreshAllowedAtNanos =
        loop.nanosIn(Stock.RETRY_BACKOFF.backoff(Math.max(0, fruitlessRefreshes - 1)));
    refreshing = false;
    if (refreshWanted) {
      refreshMetadata();
    }
    changed();
  }

  private void serveWaiting() {
    while (!closed && !waitingForAny.isEmpty()) {
      Connection chosen = leastLoaded(routes.brokers());
      if (chosen == null) {
        chosen = leastLoaded(bootstrap);
      }
      if (chosen == null || !chosen.open() || chosen.inFlight() >= maxInFlight) {
        return;
      }
      waitingForAny.remove().accept(chosen);
    }
  }

  /** A ready connection, or else one under way, or else a new one; null if all are backing off. */
  private @Nullable Connection leastLoaded(Collection<Node> nodes) {
    Connection best = null;
    List<Node> unconnected = new ArrayList<>();
    for (Node node : nodes) {
      Connection each = connections.get(node.id());
      if (each != null && (each.isReady() || each.isConnecting())) {
        best = best == null || load(each) < load(best) ? each : best;
      } else if (each == null || !each.isBackingOff()) {
        unconnected.add(node);
      }
    }
    if (unconnected.isEmpty() || (best != null && load(best) <= maxInFlight)) {
      return best;
    }
    // A leader's connection will be needed anyway.
    List<Node> leaders = unconnected.stream().filter(this::leadsAny).toList();
    List<Node> choices = leaders.isEmpty() ? unconnected : leaders;
    return connectionTo(choices.get(loop.random.nextInt(choices.size())));
  }

  /** One that is still connecting ranks after all that have room, and before all that are full. */
  private int load(Connection connection) {
    if (!connection.isReady()) {
      return maxInFlight;
    }
    return connection.inFlight() < maxInFlight ? connection.inFlight() : maxInFlight + 1;
  }

  private boolean leadsAny(Node node) {
    return node.id() >= 0 && routes.all().stream().anyMatch(route -> route.leader == node.id());
  }

  private void sweep() {
    long unusedSinceNanos = loop.nanosIn(-UNUSED_CONNECTION_MS);
    for (Connection connection : connections.values()) {
      connection.expireRequests();
      if (connection.isIdleSince(unusedSinceNanos) && !leadsAny(connection.node)) {
        connection.close();
      }
    }
    if (loop.nowNanos() > metadataExpiresAtNanos) {
      fruitlessRefreshes = 0;
      refreshMetadata();
    }
    changed(); // An answer frees room on a connection without telling those who wait for it.
  }
}
