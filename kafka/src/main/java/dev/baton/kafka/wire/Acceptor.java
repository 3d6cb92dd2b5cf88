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
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.ApiKeys;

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

  public Acceptor(
      Map<ScheduledExecutorService, Handlers> handlers,
      ScheduledExecutorService protocolLoop,
      LongSupplier nowMs,
      RandomGenerator random,
      Stalls stalls) {

    this.stalls = stalls;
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
    loop.events()
        .execute(() -> new Connection(streams, address, listener, loop, arrivals).open(accepted));
    return true;
  }
}
