package dev.baton.kafka.wire;

import dev.baton.core.api.WriteDelays;
import dev.baton.groups.request.Moment;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.memory.ConnectionQuotas;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.metrics.PortCounts;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.socket.ClientStream;
import dev.baton.kafka.socket.Stalls;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/** Gives each new connection to the next client loop. */
public final class Acceptor {
  /** Makes the stream of one connection, on the loop that will serve it. */
  public interface Streams {
    ClientStream create(ScheduledExecutorService loop, ClientStream.Owner owner);
  }

  /** What serves the connections of one client loop. */
  public record Handlers(
      Mirror mirror,
      Map<ApiKeys, Api> apis,
      Clients clients,
      LoopCounters counters,
      Throttles throttles) {}

  private final AcceptTime acceptTime;
  private final Stalls stalls;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final NodeRoom room = new NodeRoom();
  private final RefusalLog log = new RefusalLog(Acceptor.class);
  private int turn;

  /** The clients of the protocol loop, if it serves any. */
  private final @Nullable Clients ofProtocolLoop;

  /** What that loop has yet to open, within the limit on connections. */
  private final Queue<Supplier<Connection>> unopened = new ConcurrentLinkedQueue<>();

  private final ScheduledExecutorService protocolLoop;

  public Acceptor(
      Map<ScheduledExecutorService, Handlers> handlers,
      ScheduledExecutorService protocolLoop,
      LongSupplier nowMs,
      RandomGenerator random,
      Stalls stalls) {

    this.stalls = stalls;
    this.protocolLoop = protocolLoop;
    Handlers shared = handlers.get(protocolLoop);
    this.ofProtocolLoop = shared == null ? null : shared.clients();
    this.acceptTime = new AcceptTime(nowMs);
    int shares = Math.min(handlers.size(), Limits.WORK_SHARES);
    handlers.forEach(
        (loop, own) -> {
          int queuedWork =
              loop.equals(protocolLoop)
                  ? Limits.SHARED_LOOP_QUEUED_WORK
                  : Limits.QUEUED_WORK / shares;
          loops.add(ClientLoop.of(loop, own, queuedWork, shares, room, random));
        });
  }

  /** Any thread may ask. */
  public PortCounts counts() {
    return PortCounts.sumOf(loops.stream().map(ClientLoop::counters).toList());
  }

  public long deferredRequests() {
    return loops.stream().mapToLong(loop -> loop.admission().deferrals()).sum();
  }

  /** The worst since the last call. Any loop may ask. */
  public WriteDelays takeWriteDelays() {
    return loops.stream()
        .map(loop -> loop.writeTimer().take())
        .reduce(WriteDelays.NONE, WriteDelays::max);
  }

  /** See {@link ConnectionQuotas#usedPercent}. Any loop may ask. */
  public int connectionsPercent() {
    return room.quotas.usedPercent();
  }

  /**
   * Any loop may call it, as a port that is bound again may be on another.
   *
   * @param waitedMs since the handshake
   * @return false if there is no room, so that the caller must close the connection
   */
  public synchronized boolean accept(
      Listener listener, InetAddress address, long waitedMs, Streams streams) {
    if (!room.quotas.enter(address)) {
      log.warn(
          "Refusing a client on %s: too many connections. Open files and heap allow %d in all"
              .formatted(address.getHostAddress(), room.quotas.limit()));
      return false;
    }
    Moment accepted = acceptTime.next(waitedMs);
    var arrivals = new Arrivals(stalls, waitedMs);
    turn = (turn + 1) % loops.size();
    ClientLoop loop = loops.get(turn);
    Supplier<Connection> open =
        () -> {
          var connection = new Connection(streams, address, listener, loop, arrivals);
          connection.open(accepted);
          return connection;
        };
    if (loop.events().equals(protocolLoop)) {
      unopened.add(open);
      loop.events().execute(() -> openWaiting(_ -> {}));
    } else {
      loop.events()
          .execute(
              () -> {
                var _ = open.get();
              });
    }
    return true;
  }

  /**
   * For the protocol loop of a starved node. If it serves clients too, they would else wait for the
   * end of its turn, which can take 20 s. Requests reach the core only as tasks, so this cannot
   * call it.
   */
  public void hangUpInMidTurn() {
    if (ofProtocolLoop != null) {
      ofProtocolLoop.all().forEach(client -> client.connection.hangUpIfStarved());
      openWaiting(Connection::hangUpIfStarved);
    }
  }

  private void openWaiting(Consumer<Connection> then) {
    for (var next = unopened.poll(); next != null; next = unopened.poll()) {
      then.accept(next.get());
    }
  }
}
