package dev.baton.server.peer;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.TransferRequest;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.Secret;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches history on the transfer loop. Each fetch under way has a connection to itself, as one TCP
 * stream may carry far less than a disk takes. The core makes only a few at a time.
 */
public final class TransferClient implements Transfers {
  /** Sooner than the other end, so that a request seldom meets a connection as it closes. */
  static final int SILENT_SECONDS = 15;

  private record Fetch(TransferRequest request, Consumer<@Nullable PackedBatches> done) {}

  private final ProtocolLoop protocolLoop;
  private final EventLoop loop;
  private final Dialer dialer;

  /** Belongs to the transfer loop. */
  private final List<Connection> connections = new ArrayList<>();

  /** Likewise. */
  private final Map<String, Fetch> notices = new HashMap<>();

  public TransferClient(
      ProtocolLoop protocolLoop,
      EventLoop loop,
      Secret secret,
      Encryption encryption,
      Optional<InetAddress> localAddress) {
    this.protocolLoop = protocolLoop;
    this.loop = loop;
    dialer =
        new Dialer(
            loop,
            Handshake.Purpose.TRANSFERS,
            secret,
            encryption,
            localAddress,
            protocolLoop::fail);
  }

  @Override
  public void fetch(
      String address, TransferRequest request, Consumer<@Nullable PackedBatches> done) {
    LoopBridge.run(loop, () -> start(address, new Fetch(request, done)));
  }

  @Override
  public void pace(String address, long bytesPerSecond) {
    var change =
        TransferRequest.newBuilder().setChangesPace(true).setBytesPerSecond(bytesPerSecond);
    forEachBusy(address, it -> it.send(change.build()));
  }

  @Override
  public void cancel(String address) {
    forEachBusy(address, Connection::close);
  }

  private void forEachBusy(String address, Consumer<Connection> action) {
    LoopBridge.run(
        loop,
        () ->
            connections.stream()
                .filter(it -> it.address.equals(address) && it.fetch != null)
                .toList()
                .forEach(action));
  }

  /** For the transfer loop. Sends a notice, unless the last one is still under way. */
  public void tell(String address, TransferRequest notice) {
    var fetch = new Fetch(notice, _ -> {});
    if (notices.putIfAbsent(address, fetch) == null) {
      start(address, fetch);
    }
  }

  private void start(String address, Fetch fetch) {
    for (Connection connection : connections) {
      if (connection.fetch == null && connection.address.equals(address)) {
        connection.ask(fetch);
        return;
      }
    }
    var attempt = dialer.dial(address);
    attempt.addListener(
        _ -> {
          if (attempt.isSuccess() && attempt.getNow().isActive()) {
            var connection = new Connection(address, attempt.getNow());
            connections.add(connection);
            connection.start(EnvelopeCodec.MAX_BODY_BYTES, SILENT_SECONDS);
            connection.ask(fetch);
          } else {
            fail(address, fetch);
          }
        });
  }

  private void fail(String address, Fetch fetch) {
    notices.remove(address, fetch);
    LoopBridge.run(protocolLoop, () -> fetch.done().accept(null));
  }

  private final class Connection extends TransferChannel {
    final String address;
    @Nullable Fetch fetch;

    Connection(String address, Channel channel) {
      super(channel, protocolLoop::fail);
      this.address = address;
    }

    void ask(Fetch next) {
      fetch = next;
      send(next.request());
    }

    void send(TransferRequest request) {
      var _ = send(ByteBuffer.wrap(request.toByteArray()));
    }

    @Override
    void onBody(ByteBuf body) {
      Fetch answered = fetch;
      fetch = null;
      if (answered == null) {
        body.release();
        close();
        return;
      }
      notices.remove(address, answered);
      LoopBridge.run(
          protocolLoop,
          () -> {
            answered.done().accept(PackedBatches.read(body.nioBuffer()));
            body.release();
          });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      connections.remove(this);
      if (fetch != null) {
        fail(address, fetch);
      }
    }
  }
}
