package dev.baton.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Gather;
import dev.baton.core.model.Invariants;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.Request;
import dev.baton.groups.AnswerRooms;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.login.SaslSettings;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.mirror.Publisher;
import dev.baton.kafka.mirror.ReadRoom;
import dev.baton.kafka.mirror.TaskQueue;
import dev.baton.kafka.rejoin.FetchPauses;
import dev.baton.kafka.roster.Roster;
import dev.baton.kafka.shedding.SharedByLoops;
import dev.baton.kafka.socket.Stalls;
import dev.baton.kafka.socket.TlsPort;
import dev.baton.kafka.stranding.ArrivalWatch;
import dev.baton.kafka.stranding.SentClients;
import dev.baton.kafka.wire.Acceptor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * A node's Kafka port. Each client loop serves its own connections, with a {@link Mirror} of the
 * broker. Only writes, reads from the store and groups' requests reach the protocol loop.
 */
public final class KafkaListener implements AutoCloseable {
  /** After a drain of 25 s, this still fits into the 30 s that a supervisor waits. */
  private static final long LAST_ANSWERS_MS = 2_000;

  private final EventLoop protocolLoop;
  private final Publisher publisher;
  private final Map<EventLoop, ClientServices> services;
  private final Acceptor acceptor;
  private final Port port;
  private final Stalls stalls;
  private final ArrivalWatch arrivals;

  private KafkaListener(
      EventLoop protocolLoop,
      Publisher publisher,
      Map<EventLoop, ClientServices> services,
      Acceptor acceptor,
      Port port,
      Stalls stalls,
      ArrivalWatch arrivals) {
    this.arrivals = arrivals;
    this.stalls = stalls;
    this.protocolLoop = protocolLoop;
    this.publisher = publisher;
    this.services = services;
    this.acceptor = acceptor;
    this.port = port;
  }

  /**
   * Binds the port. Call it off the protocol loop, once the node may serve.
   *
   * @param server names the loop that accepts and the client loops, which must use epoll
   * @param sasl how clients log in, if they must
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static KafkaListener start(
      Broker broker,
      EventLoop protocolLoop,
      ServerBootstrap server,
      InetSocketAddress bind,
      Optional<TlsPort> tls,
      Optional<SaslSettings> sasl) {
    Invariants.check(!protocolLoop.inEventLoop(), "the listener starts off the protocol loop");
    List<EventLoop> loops = loopsOf(server.config().childGroup());
    var shared =
        new ClientServices.Shared(
            sasl,
            on(protocolLoop, () -> new GroupApi(broker)),
            new AnswerRooms(broker.scheduler(), Runtime.getRuntime().maxMemory()),
            new SharedByLoops(loops.size(), broker.scheduler()::nowMs),
            new FetchPauses(broker.scheduler()::nowMs),
            new Roster(Runtime.getRuntime().maxMemory()),
            on(protocolLoop, () -> new SentClients(broker.self().getCluster())),
            new AtomicLong());
    var readRoom = new ReadRoom(Limits.NODE_READ_BYTES);
    Publisher publisher = on(protocolLoop, () -> new Publisher(broker, protocolLoop, readRoom));
    var services = new LinkedHashMap<EventLoop, ClientServices>();
    var handlers = new HashMap<EventLoop, Acceptor.Handlers>();
    for (EventLoop loop : loops) {
      Mirror mirror = on(protocolLoop, () -> publisher.mirrorOn(loop));
      ClientServices own = on(loop, () -> new ClientServices(mirror, shared, loop));
      services.put(loop, own);
      handlers.put(loop, own.handlers());
    }
    var stalls =
        new Stalls(
            Stream.of(loops, loopsOf(server.config().group()), List.of(protocolLoop))
                .flatMap(List::stream)
                .toList(),
            broker.scheduler()::lostMs);
    var acceptor = new Acceptor(handlers, protocolLoop, broker.scheduler()::nowMs, stalls, tls);
    // Netty insists on a handler for the accepted channels, though the acceptor passes none on.
    server.handler(acceptor).childHandler(new ChannelInboundHandlerAdapter());
    try {
      var port = new Port(broker, server, bind);
      protocolLoop.execute(() -> publisher.onStarved(port::pause));
      protocolLoop.execute(() -> port.keepReporting(acceptor));
      protocolLoop.execute(
          () ->
              broker.setIntake(
                  (partition, question, done) ->
                      afterUnreadWrites(services, partition, question, done)));
      protocolLoop.execute(() -> broker.onRejoinNotice(shared.pauses()::begin));
      var arrivals = new ArrivalWatch(broker, shared.roster(), shared.sent());
      protocolLoop.execute(arrivals::start);
      var inquiries = new ClientInquiries(broker, protocolLoop, shared, arrivals, services);
      protocolLoop.execute(() -> broker.setClientPort(inquiries));
      return new KafkaListener(protocolLoop, publisher, services, acceptor, port, stalls, arrivals);
    } catch (UncheckedIOException e) {
      stalls.close();
      closeServices(protocolLoop, publisher, services);
      throw e;
    }
  }

  public InetSocketAddress address() {
    return port.address();
  }

  /** Answered on the protocol loop. */
  public void addStats(NodeStats.Builder stats, Runnable done) {
    stats.setDeferredRequests(acceptor.deferredRequests());
    inTurn(own -> own.addStats(stats), done);
  }

  /** Why every client is turned away, if that is so. */
  public Optional<String> whyRefusing() {
    return services.values().stream().flatMap(own -> own.whyRefusing().stream()).findAny();
  }

  /**
   * For a planned end. Starts no more requests, and waits a little for the writes under way to be
   * answered, as their producers would store them again. Call it off the event loops.
   */
  public void dismissClients() {
    port.close();
    var answered = new CountDownLatch(services.size());
    services.forEach(
        (loop, own) -> TaskQueue.offer(loop, () -> own.clients().dismissAll(answered::countDown)));
    try {
      var _ = answered.await(LAST_ANSWERS_MS, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Drops all clients. Call it off the event loops, while they still run. */
  @Override
  public void close() {
    port.close();
    stalls.close();
    acceptor.closeSockets();
    protocolLoop.execute(arrivals::close);
    closeServices(protocolLoop, publisher, services);
  }

  private static void closeServices(
      EventLoop protocolLoop, Publisher publisher, Map<EventLoop, ClientServices> services) {
    services.forEach((loop, own) -> loop.execute(own::close));
    protocolLoop.execute(publisher::close);
  }

  private static void afterUnreadWrites(
      Map<EventLoop, ClientServices> services,
      PartitionId partition,
      Request.Barrier question,
      Runnable done) {
    var gather = new Gather();
    services.forEach(
        (loop, own) -> {
          gather.partStarted();
          TaskQueue.offer(
              loop, () -> own.unreadWrites().await(partition, question, gather::partDone));
        });
    gather.then(done);
  }

  /** Visits each client loop, one after another. */
  private void inTurn(Consumer<ClientServices> visit, Runnable done) {
    CompletableFuture<Void> visits = CompletableFuture.completedFuture(null);
    for (var each : services.entrySet()) {
      visits = visits.thenRunAsync(() -> visit.accept(each.getValue()), each.getKey());
    }
    var _ = visits.whenComplete((_, _) -> protocolLoop.execute(done));
  }

  private static List<EventLoop> loopsOf(EventLoopGroup group) {
    return StreamSupport.stream(group.spliterator(), false).map(EventLoop.class::cast).toList();
  }

  private static <T> T on(EventLoop loop, Callable<T> work) {
    return loop.submit(work).syncUninterruptibly().resultNow();
  }
}
