package dev.baton.kafka.wire;

import dev.baton.groups.request.Moment;
import dev.baton.kafka.memory.ConnectionQuotas;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.memory.NodeRoom;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.socket.Stalls;
import dev.baton.kafka.socket.TlsPort;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * The port's handler. It takes each socket out of the channel that Netty has made for it, and gives
 * it to the next client loop.
 */
@ChannelHandler.Sharable
public final class Acceptor extends ChannelInboundHandlerAdapter {
  /** What serves the connections of one client loop. */
  public record Handlers(Mirror mirror, Map<ApiKeys, Api> apis, Clients clients) {}

  private final Optional<TlsPort> tls;
  private final AcceptTime acceptTime;
  private final Stalls stalls;
  private final List<ClientLoop> loops = new ArrayList<>();
  private final NodeRoom room = new NodeRoom();
  private final RefusalLog log = new RefusalLog(Acceptor.class);
  private int turn;

  public Acceptor(
      Map<EventLoop, Handlers> handlers,
      EventLoop protocolLoop,
      LongSupplier nowMs,
      Stalls stalls,
      Optional<TlsPort> tls) {
    this.tls = tls;
    this.stalls = stalls;
    this.acceptTime = new AcceptTime(nowMs);
    int shares = Math.min(handlers.size(), Limits.WORK_SHARES);
    handlers.forEach(
        (loop, own) -> {
          int queuedWork =
              loop.equals(protocolLoop)
                  ? Limits.SHARED_LOOP_QUEUED_WORK
                  : Limits.QUEUED_WORK / shares;
          loops.add(ClientLoop.of(loop, own, queuedWork, shares, room));
        });
  }

  public long deferredRequests() {
    return loops.stream().mapToLong(loop -> loop.admission().deferrals()).sum();
  }

  /** See {@link Admission#takeLongestWaitMs}. */
  public long takeLongestWaitMs() {
    return loops.stream().mapToLong(loop -> loop.admission().takeLongestWaitMs()).max().orElse(0);
  }

  /** See {@link ConnectionQuotas#usedPercent}. Any loop may ask. */
  public int connectionsPercent() {
    return room.quotas.usedPercent();
  }

  /** Call it off the event loops, once the port is closed. */
  public void closeSockets() {
    loops.forEach(loop -> loop.events().submit(loop.sockets()::closeAll).awaitUninterruptibly());
  }

  /** A port that is bound again may be on another loop. */
  @Override
  public synchronized void channelRead(ChannelHandlerContext port, Object socket)
      throws IOException {
    var channel = (EpollSocketChannel) socket;
    InetAddress address = channel.remoteAddress().getAddress();
    if (!room.quotas.enter(address)) {
      log.warn(
          "Refusing a client on %s: too many connections. Open files and heap allow %d in all"
              .formatted(address.getHostAddress(), room.quotas.limit()));
      channel.fd().close();
      return;
    }
    // Nothing has been sent yet, so this counts from the handshake.
    long waitedMs = channel.tcpInfo().lastDataSent();
    Moment accepted = acceptTime.next(waitedMs);
    var arrivals = new Arrivals(stalls, waitedMs);
    int fd = channel.fd().intValue();
    turn = (turn + 1) % loops.size();
    ClientLoop loop = loops.get(turn);
    loop.events()
        .execute(
            () -> new Connection(fd, address, loop, arrivals).open(accepted, tls.orElse(null)));
  }
}
