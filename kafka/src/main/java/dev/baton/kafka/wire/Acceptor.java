package dev.baton.kafka.wire;

import static java.util.Objects.requireNonNull;

import dev.baton.kafka.mirror.Mirror;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;

/** Sets up each accepted socket, and holds what all connections share. */
public final class Acceptor extends ChannelInitializer<Channel> {
  /** What serves the connections of one client loop. */
  public record Handlers(Mirror broker, Map<ApiKeys, Api> apis, Clients clients) {}

  private final ChannelGroup sockets;
  private final Consumer<Channel> encrypt;
  private final Map<EventLoop, ClientLoop> loops = new HashMap<>();
  private final NodeRoom room = new NodeRoom();
  private final Headcount headcount = Headcount.ofThisProcess();
  private final RefusalLog log = new RefusalLog(Acceptor.class);

  public Acceptor(
      Map<EventLoop, Handlers> handlers,
      EventLoop protocolLoop,
      ChannelGroup sockets,
      Consumer<Channel> encrypt) {
    this.sockets = sockets;
    this.encrypt = encrypt;
    int shares = Math.min(handlers.size(), Limits.WORK_SHARES);
    handlers.forEach(
        (loop, own) -> {
          int queuedWork =
              loop.equals(protocolLoop)
                  ? Limits.SHARED_LOOP_QUEUED_WORK
                  : Limits.QUEUED_WORK / shares;
          loops.put(loop, ClientLoop.of(loop, own, queuedWork, Limits.WRITING_WORK / shares, room));
        });
  }

  public long deferredRequests() {
    return loops.values().stream().mapToLong(loop -> loop.admission().deferrals()).sum();
  }

  @Override
  protected void initChannel(Channel socket) {
    if (!(socket.remoteAddress() instanceof InetSocketAddress remote)) {
      var _ = socket.close();
      return;
    }
    InetAddress address = remote.getAddress();
    if (!headcount.enter(address)) {
      log.warn(
          "Refusing a client on %s: too many connections. Open files and heap allow %d in all"
              .formatted(address.getHostAddress(), headcount.limit()));
      var _ = socket.close();
      return;
    }
    var _ = socket.closeFuture().addListener(_ -> headcount.leave(address));
    sockets.add(socket);
    encrypt.accept(socket);
    ClientLoop loop = requireNonNull(loops.get(socket.eventLoop()));
    socket.pipeline().addLast(new Connection(socket, address, loop));
  }
}
