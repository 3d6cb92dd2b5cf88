package dev.baton.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.adopt.Adoption;
import dev.baton.control.node.Node;
import dev.baton.core.call.LastWrites;
import dev.baton.core.peer.BusyNotices;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState.Stage;
import dev.baton.kafka.cleaner.CleanerWorker;
import dev.baton.server.admin.AdminApi;
import dev.baton.server.admin.AdminGate;
import dev.baton.server.admin.AdminListener;
import dev.baton.server.admin.Users;
import dev.baton.server.monitor.Meters;
import dev.baton.server.monitor.Monitor;
import dev.baton.server.monitor.NodeLog;
import dev.baton.server.net.PacedLoop;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import dev.baton.server.net.Sockets;
import dev.baton.server.peer.Ends;
import dev.baton.server.peer.LivenessProbe;
import dev.baton.server.peer.PeerListener;
import dev.baton.server.peer.PeerNetwork;
import dev.baton.server.peer.TransferClient;
import dev.baton.server.peer.TransferServer;
import dev.baton.server.security.TlsFiles.Port;
import dev.baton.storage.NodeStorage;
import dev.baton.storage.StoreFormat;
import dev.baton.storage.disk.DiskFailedException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's core, with the threads, disk and ports that it runs on. */
final class RunningNode implements AutoCloseable {
  /** What the thread in {@link #serve} must act on. Such work blocks, so no loop can do it. */
  private sealed interface Turn {
    record Staged(Stage stage) implements Turn {}

    record Retired(List<NodeInfo> successors) implements Turn {}

    record Refused(String reason) implements Turn {}

    record Stopped() implements Turn {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(BatonServer.class);
  private static final long STOP_TIMEOUT_MS = 1_000;

  /** Enough to shed the slowest stock client, and less than Kubernetes waits before it kills. */
  private static final long DRAIN_TIMEOUT_MS = 25_000;

  private final NodeConfig config;
  private final NodeSecurity security;
  private final ProtocolLoop loop;

  private final EventLoopGroup adminLoop = Sockets.newLoops("admin", 1);
  private final EventLoopGroup transferLoop = Sockets.newLoops("transfers", 1);

  /** Behind a busy loop's turns, a storm of reconnects would overflow the kernel's queue. */
  private final EventLoopGroup acceptLoop = Sockets.newLoops("accept", 1);

  private final EventLoopGroup clientLoops;
  private final EventLoop peerLoop;
  private final ExecutorService cleanerThread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("cleaner").daemon().factory());
  private final KafkaPort kafka;
  private final BlockingQueue<Turn> turns = new LinkedBlockingQueue<>();
  private @Nullable NodeStorage storage;
  private @Nullable Node core;
  private volatile @Nullable Adoption adoption;

  /** Belongs to the protocol loop. */
  private Stage stage = Stage.STARTING;

  private RunningNode(NodeConfig config, NodeSecurity security, Consumer<Throwable> fatal) {
    this.config = config;
    this.security = security;
    loop = new ProtocolLoop(fatal);

    clientLoops =
        config.clientThreads() == 0 ? loop : Sockets.newLoops("clients", config.clientThreads());
    peerLoop = config.peerThreads() == 0 ? loop : Sockets.newPromptLoop("peers");
    kafka = new KafkaPort(security.kafka(), loop, acceptLoop, clientLoops);
  }

  /** Returns once the journal is replayed, and the peer and admin ports are open. */
  static RunningNode start(NodeConfig config, Consumer<Throwable> fatal) throws StartupException {
    // These come first, so that a mistake shows at once and before the node has said anything.
    Optional<String> noEpoll = Sockets.whyUnavailable();
    if (noEpoll.isPresent()) {
      throw new StartupException(noEpoll.get());
    }
    for (var port : config.ports().entrySet()) {
      checkFree(port.getKey(), port.getValue());
    }
    if (config.peerConnectFrom().isPresent()) {
      checkFree("peer.connect.from", new InetSocketAddress(config.peerConnectFrom().get(), 0));
    }
    var node = new RunningNode(config, new NodeSecurity(config), fatal);
    try {
      node.open();
    } catch (StartupException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Opens and closes the Kafka port as the core's stage demands, until {@link #stop}. */
  void serve() throws StartupException {
    while (true) {
      switch (nextTurn()) {
        case Turn.Staged(Stage next) when next == Stage.SERVING ->
            kafka.open(requireNonNull(core).broker(), Optional.ofNullable(adoption));
        case Turn.Staged _ -> kafka.close();
        case Turn.Retired(List<NodeInfo> successors) -> kafka.becomeSignpost(successors);
        case Turn.Refused(String reason) -> throw new StartupException(reason);
        case Turn.Stopped _ -> {
          return;
        }
      }
    }
  }

  /** Hands over what the node leads and sheds its clients, for a bounded time, and then stops. */
  void drainAndStop() {
    Node node = core;
    if (node != null && kafka.isOpen() && !loop.isShuttingDown()) {
      LOG.info("Asked to stop, so draining first");
      if (!finishes(node.maintenance()::prepareToStop, DRAIN_TIMEOUT_MS)) {
        LOG.warn("Stopping after {} s, with the drain unfinished", DRAIN_TIMEOUT_MS / 1000);
      }
      kafka.dismissClients();
      if (!loop.isShuttingDown() && !finishes(node::leave, LastWrites.LONGEST_WAIT_MS)) {
        LOG.warn("Stopping with writes under way that may need this node");
      }
    }
    stop();
  }

  /** Runs a step on the protocol loop, and says whether it has ended in time. */
  private boolean finishes(Consumer<Runnable> step, long timeoutMs) {
    var finished = new CompletableFuture<Boolean>();
    loop.execute(() -> step.accept(() -> finished.complete(true)));
    return finished.completeOnTimeout(false, timeoutMs, MILLISECONDS).join();
  }

  /** Closes every socket and ends the core. Any thread may call it, more than once. */
  void stop() {
    var groups = List.of(acceptLoop, clientLoops, loop, peerLoop, transferLoop, adminLoop);
    var endings =
        groups.stream()
            .map(group -> group.shutdownGracefully(0, STOP_TIMEOUT_MS, MILLISECONDS))
            .toList();
    endings.forEach(ending -> ending.awaitUninterruptibly(STOP_TIMEOUT_MS));
    turns.add(new Turn.Stopped());
  }

  @Override
  public void close() {
    stop();
    cleanerThread.shutdown();
    Optional.ofNullable(adoption).ifPresent(it -> it.close());
    kafka.closeSignpost();
    security.close();
    if (storage != null) {
      storage.close();
    }
  }

  private void open() throws StartupException {
    Secret secret = security.secret();
    var links =
        new PeerNetwork(loop, peerLoop, secret, security.on(Port.PEER), config.peerConnectFrom());
    var transfers =
        new TransferClient(
            loop, transferLoop.next(), secret, security.on(Port.PEER), config.peerConnectFrom());
    var peers = new BusyNotices(links, transfers::tell, loop::nowMs);
    var _ =
        transferLoop.scheduleWithFixedDelay(peers::check, 0, BusyNotices.CHECK_MS, MILLISECONDS);
    var meters = new Meters();
    meters.setKafkaPort(kafka::counts);
    meters.addLoop("protocol", loop::takeLongestTurnNanos);
    if (config.clientThreads() > 0) {
      meters.addLoop("clients", () -> longestTurnNanos(clientLoops));
    }
    var log =
        new NodeLog(
            loop,
            meters,
            kafka::addStats,
            this::stageChanged,
            reason -> turns.add(new Turn.Refused(reason)));
    var format = StoreFormat.valueOf(config.store().toUpperCase(Locale.ROOT));
    try {
      storage =
          NodeStorage.open(
              config.dataDir(),
              config.journalDir().orElse(null),
              config.nodeId(),
              config.cluster(),
              format,
              loop,
              loop::fail);
      storage.onJournalSync(meters::journalSynced);
      meters.setWritten(storage.written());
      core =
          recover(
              new Recovery(
                  config,
                  storage,
                  loop,
                  peers,
                  transfers,
                  log,
                  new CleanerWorker(cleanerThread, loop)));
    } catch (IOException e) {
      if (e instanceof DiskFailedException) {
        loop.fail(e);
      }
      throw new StartupException("cannot use data.dir " + config.dataDir(), e);
    }
    Node node = core;
    // The loop runs tasks in order, so the core has started before either port is bound.
    loop.execute(node::start);
    InetSocketAddress peerAddress = config.peer().listen();
    var listener =
        new PeerListener(
            loop,
            peerLoop,
            secret,
            security.on(Port.PEER),
            node::receive,
            node::stillReceiving,
            (peer, ends) -> connectionLost(node, peer, ends),
            new TransferServer(loop, transferLoop.next(), node::serve)::adopt);
    awaitBound("peer.listen", peerAddress, listener.bind(peerAddress));
    var subject =
        new Monitor.Subject(
            node.broker().self(),
            config.dataDir(),
            meters,
            security::certificateExpiry,
            node.metricsSource(),
            () -> whyNotServing(node).isEmpty());
    var monitor = new Monitor(subject, loop, adminLoop);
    var users = new Users(node.broker(), security.kafka().hasAcls());
    var api =
        new AdminApi(
            loop,
            node.operator(),
            node.maintenance(),
            monitor,
            users,
            () -> whyNotServing(node),
            node::whyNotCaughtUp,
            node::whyBelowOldestLevel);
    var gate = new AdminGate(security::holderOf, api, loop, node.audit());
    var admin = new AdminListener(adminLoop.next(), security.on(Port.ADMIN), gate, loop::lostMs);
    InetSocketAddress adminAddress = config.admin().listen();
    awaitBound("admin.listen", adminAddress, admin.bind(adminAddress, loop::fail));
    LOG.info(
        "Started node {} of cluster {}: {} in {}, peers at {}, admin at {}",
        config.nodeId(),
        config.cluster(),
        config.store(),
        config.dataDir(),
        config.peer().advertise(),
        config.admin().advertise());
  }

  /** Any close starts a failover, but only one that its own machine has sent shows a crash. */
  private void connectionLost(Node node, Member peer, Ends ends) {
    node.connectionLost(peer);
    var probe = new LivenessProbe(loop, security.on(Port.ADMIN), node.broker().self());
    Runnable mayRun = () -> loop.guard(() -> node.mayStillRun(peer));
    node.expectedPeer(peer.getNode()).ifPresent(info -> probe.ifMayRun(info, ends, mayRun));
  }

  private Node recover(Recovery recovery) throws IOException {
    var recovered = new CompletableFuture<Node>();
    loop.execute(
        () -> {
          try {
            recovered.complete(recovery.run());
          } catch (IOException e) {
            recovered.completeExceptionally(e);
          }
        });
    try {
      return recovered.join();
    } catch (CompletionException e) {
      throw (IOException) requireNonNull(e.getCause());
    }
  }

  private void stageChanged(Stage next) {
    stage = next;
    if (next == Stage.SERVING && adoption == null) {
      startAdoptionIfAny(requireNonNull(core));
    }
    turns.add(
        next == Stage.RETIRED
            ? new Turn.Retired(requireNonNull(core).activeNodes())
            : new Turn.Staged(next));
  }

  private void startAdoptionIfAny(Node node) {
    if (node.broker().catalog().adoptedKafka().getPropertiesCount() > 0) {
      var listeners = ListenerConfig.forAdoption(config.listeners());
      var started = new Adoption(node.broker(), node.operator().adopter(), listeners, loop);
      adoption = started;
      loop.execute(started::start);
    }
  }

  private Optional<String> whyNotServing(Node node) {
    if (stage != Stage.SERVING) {
      return Optional.of("the node is " + NodeLog.label(stage));
    }
    if (!kafka.isOpen()) {
      return Optional.of("the Kafka port is opening");
    }
    return node.broker().isCutOff()
        ? Optional.of("the node is cut off from its cluster")
        : kafka.whyRefusing();
  }

  private Turn nextTurn() {
    try {
      return turns.take();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return new Turn.Stopped();
    }
  }

  private static long longestTurnNanos(EventLoopGroup loops) {
    return StreamSupport.stream(loops.spliterator(), false)
        .mapToLong(each -> ((PacedLoop) each).takeLongestTurnNanos())
        .max()
        .orElse(0);
  }

  private static void checkFree(String key, InetSocketAddress address) throws StartupException {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address);
    } catch (IOException e) {
      throw StartupException.cannotListen(key, address, e);
    }
  }

  private static void awaitBound(String key, InetSocketAddress address, ChannelFuture binding)
      throws StartupException {
    if (!binding.awaitUninterruptibly().isSuccess()) {
      throw StartupException.cannotListen(key, address, binding.cause());
    }
  }
}
