package dev.baton.kafka.wire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;

/** Sets up each accepted socket, and holds what all connections share. */
public final class Acceptor extends ChannelInitializer<Channel> {
  /** The two directions between one client loop and the protocol loop, and what may enter. */
  record Lanes(Lane toProtocol, Lane toSocket, Admission admission) {}

  private final Map<ApiKeys, Api> apis;
  private final Clients clients;
  private final EventLoop protocolLoop;
  private final int clientLoops;
  private final ChannelGroup sockets;
  private final Consumer<Channel> encrypt;
  private final Map<EventLoop, Lanes> lanes = new ConcurrentHashMap<>();
  private final NodeRoom room = new NodeRoom();
  private final Headcount headcount = new Headcount();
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

  @Override
  protected void initChannel(Channel socket) {
    if (!(socket.remoteAddress() instanceof InetSocketAddress remote)) {
      var _ = socket.close();
      return;
    }
    InetAddress address = remote.getAddress();
    if (!headcount.enter(address)) {
      log.warn("Refusing a client on " + address.getHostAddress() + ": too many connections");
      var _ = socket.close();
      return;
    }
    var _ = socket.closeFuture().addListener(_ -> headcount.leave(address));
    sockets.add(socket);
    encrypt.accept(socket);
    Lanes pair = lanes.computeIfAbsent(socket.eventLoop(), this::lanesOf);
    socket.pipeline().addLast(new Connection(socket, address, apis, room, clients, pair));
  }

  private Lanes lanesOf(EventLoop clientLoop) {
    Executor protocol = tasks -> runOn(protocolLoop, tasks);
    Executor socket = tasks -> runOn(clientLoop, tasks);
    Lane toProtocol = Lane.toProtocol(clientLoop, protocol);
    Lane toSocket = Lane.toSockets(protocolLoop, socket);
    int queuedWork = Math.max(Limits.QUEUED_WORK / clientLoops, Limits.MIN_LOOP_QUEUED_WORK);
    int writingWork = Math.max(Limits.WRITING_WORK / clientLoops, Limits.MIN_LOOP_WRITING_WORK);
    var admission =
        new Admission(clientLoop, toProtocol::add, toSocket::add, queuedWork, writingWork);
    return new Lanes(toProtocol, toSocket, admission);
  }

  private static void runOn(EventLoop loop, Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      loop.execute(task);
    }
  }
}
