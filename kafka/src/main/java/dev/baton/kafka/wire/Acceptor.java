package dev.baton.kafka.wire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;

/** Sets up each accepted socket, and holds what all connections share. */
public final class Acceptor extends ChannelInitializer<Channel> {
  private final Map<ApiKeys, Api> apis;
  private final Clients clients;
  private final EventLoop protocolLoop;
  private final int clientLoops;
  private final ChannelGroup sockets;
  private final Consumer<Channel> encrypt;
  private final Map<EventLoop, ClientLoop> loops = new ConcurrentHashMap<>();
  private final NodeRoom room = new NodeRoom();
  private final Headcount headcount = Headcount.ofThisProcess();
  private final RefusalLog log = new RefusalLog(Acceptor.class);

  public Acceptor(
      Map<ApiKeys, Api> apis,
      Clients clients,
      EventLoop protocolLoop,
      int clientLoops,
      ChannelGroup sockets,
      Consumer<Channel> encrypt) {
    this.apis = apis;
    this.clients = clients;
    this.protocolLoop = protocolLoop;
    this.clientLoops = clientLoops;
    this.sockets = sockets;
    this.encrypt = encrypt;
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
    ClientLoop loop =
        loops.computeIfAbsent(
            socket.eventLoop(), own -> ClientLoop.of(own, clientLoops, protocolLoop, room));
    socket.pipeline().addLast(new Connection(socket, address, apis, room, clients, loop));
  }
}
