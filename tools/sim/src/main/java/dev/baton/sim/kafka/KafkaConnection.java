package dev.baton.sim.kafka;

import com.google.protobuf.ByteString;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.TcpConnection;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** Requests and answers on one connection. A timeout closes it, as in a stock client. */
public final class KafkaConnection implements TcpConnection.Receiver {
  private record Call(RequestHeader header, Consumer<Optional<AbstractResponse>> next) {}

  private final Realm realm;
  private final Incarnation server;
  private final TcpConnection tcp;
  private final Deque<Call> calls = new ArrayDeque<>();
  private ByteString incoming = ByteString.EMPTY;
  private boolean open = true;

  KafkaConnection(Realm realm, Incarnation server, InetAddress from) {
    this(realm, server, client -> server.connect(from, client));
  }

  public KafkaConnection(
      Realm realm, Incarnation server, Function<TcpConnection.Receiver, TcpConnection> dial) {
    this.realm = realm;
    this.server = server;
    tcp = dial.apply(this);
  }

  public boolean isOpen() {
    return open;
  }

  /** See {@link TcpConnection#stall}. */
  void stall(long forMs) {
    tcp.stall(forMs);
  }

  /**
   * @param next runs once: with the answer, or without one if the connection has closed
   */
  void send(
      RequestHeader header,
      ApiMessage request,
      int timeoutMs,
      Consumer<Optional<AbstractResponse>> next) {
    send(header, request, next);
    Call call = calls.getLast();
    realm
        .timeline()
        .afterMs(
            timeoutMs,
            () -> {
              if (calls.contains(call)) {
                close();
              }
            });
  }

  /** The same for a client that keeps its own time. */
  public void send(
      RequestHeader header, ApiMessage request, Consumer<Optional<AbstractResponse>> next) {
    note(header, request);
    calls.add(new Call(header, next));
    ByteBuffer body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
    int size = body.remaining();
    tcp.send(ByteBuffer.allocate(Integer.BYTES + size).putInt(size).put(body).flip());
  }

  public void close() {
    if (open) {
      tcp.close();
      closed();
    }
  }

  @Override
  public void received(ByteBuffer bytes) {
    incoming = incoming.concat(ByteString.copyFrom(bytes));
    while (open && incoming.size() >= Integer.BYTES) {
      int end = Integer.BYTES + incoming.asReadOnlyByteBuffer().getInt();
      if (incoming.size() < end) {
        return;
      }
      var frame = ByteBuffer.wrap(incoming.substring(Integer.BYTES, end).toByteArray());
      incoming = incoming.substring(end);
      Call call = calls.remove();
      AbstractResponse answer = AbstractResponse.parseResponse(frame, call.header());
      note(call.header(), answer.data());
      call.next().accept(Optional.of(answer));
    }
  }

  @Override
  public void closed() {
    open = false;
    while (!calls.isEmpty()) {
      Call call = calls.remove();
      note(call.header(), "gets no answer");
      call.next().accept(Optional.empty());
    }
  }

  private void note(RequestHeader header, Object what) {
    realm
        .trace()
        .note(
            server.id(), null, () -> header.clientId() + "#" + header.correlationId() + " " + what);
  }
}
