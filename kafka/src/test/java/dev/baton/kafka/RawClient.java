package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.socket.Introduction;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;

/** Sends exactly the requests that a test spells out, and checks that answers come in order. */
final class RawClient implements AutoCloseable {
  private final String clientId;
  private final Socket socket;
  private final PushbackInputStream ahead;
  private final DataInputStream in;
  private final Queue<RequestHeader> unanswered = new ArrayDeque<>();
  private int correlationId;

  RawClient(FakeBroker broker) throws IOException {
    this(broker, "test");
  }

  RawClient(FakeBroker broker, String clientId) throws IOException {
    this(broker, clientId, new Socket());
  }

  /** Until it reads, its kernel soon acknowledges nothing more, as if the way there were cut. */
  static RawClient withSmallWindow(FakeBroker broker) throws IOException {
    var socket = new Socket();
    socket.setReceiveBufferSize(4_096);
    return new RawClient(broker, "test", socket);
  }

  private RawClient(FakeBroker broker, String clientId, Socket socket) throws IOException {
    this.clientId = clientId;
    this.socket = socket;
    socket.connect(broker.address);
    socket.setSoTimeout(20_000);
    socket.setTcpNoDelay(true);
    ahead = new PushbackInputStream(socket.getInputStream(), 2);
    in = new DataInputStream(ahead);
  }

  <T extends ApiMessage> T call(ApiMessage request, int version, Class<T> type) throws IOException {
    send(request, version);
    return receive(type);
  }

  void send(ApiMessage request, int version) throws IOException {
    var key = ApiKeys.forId(request.apiKey());
    var header = new RequestHeader(key, (short) version, clientId, correlationId++);
    if (!(request instanceof ProduceRequestData produce && produce.acks() == 0)) {
      unanswered.add(header);
    }
    var body =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    sendBytes(ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array());
  }

  void skipCorrelationId() {
    correlationId++;
  }

  /** As a signpost does. */
  void introduce(InetAddress client) throws IOException {
    sendBytes(Introduction.of(client));
    in.skipNBytes(Introduction.ECHOED_BYTES);
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  <T extends ApiMessage> T receive(Class<T> type) throws IOException {
    RequestHeader request = unanswered.remove();
    ByteBuffer frame = receiveFrame();
    var header = ResponseHeader.parse(frame, request.toResponseHeader().headerVersion());
    assertThat(header.correlationId()).isEqualTo(request.correlationId());
    ApiMessage response = request.apiKey().messageType.newResponse();
    response.read(new ByteBufferAccessor(frame), request.apiVersion());
    assertThat(frame.remaining()).isZero();
    return type.cast(response);
  }

  ByteBuffer receiveFrame() throws IOException {
    return ByteBuffer.wrap(in.readNBytes(in.readInt()));
  }

  /** Waits for so many bytes that no request has asked for, and leaves them unread. */
  boolean isPrompted(int bytes) throws IOException {
    byte[] first = in.readNBytes(bytes);
    ahead.unread(first);
    return Arrays.equals(first, new byte[bytes]);
  }

  boolean isPrompted() throws IOException {
    return isPrompted(1);
  }

  /** Fails if the connection is reset instead. */
  boolean isEndedByBroker() throws IOException {
    return in.read() < 0;
  }

  /** Waits for the broker to close the connection. False if it sends something instead. */
  boolean isClosedByBroker() throws IOException {
    try {
      return in.read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
