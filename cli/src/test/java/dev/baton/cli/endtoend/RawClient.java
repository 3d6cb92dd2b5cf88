package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/**
 * The super user's connection, which sends whatever it is given and may pipeline. A close by the
 * node is an {@link IOException}. A malformed answer, or a stall, fails the test.
 */
final class RawClient implements AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent") // Requests are never compared or changed.
  record Request(ApiKeys key, short version, byte[] body) {
    static Request of(ApiMessage message, int version) {
      byte[] body =
          Utils.toArray(MessageUtil.toByteBufferAccessor(message, (short) version).buffer());
      return new Request(ApiKeys.forId(message.apiKey()), (short) version, body);
    }
  }

  private final Socket socket;
  private final Queue<RequestHeader> unanswered = new ConcurrentLinkedQueue<>();
  private int correlationId;

  /** For a realm without logins. */
  RawClient(String address) throws IOException {
    socket = new Socket(Utils.getHost(address), Utils.getPort(address));
  }

  RawClient(String address, String password) throws IOException {
    this(address);
    try {
      socket.setTcpNoDelay(true);
      byte[] login = ("\0" + Logins.SUPER_USER + "\0" + password).getBytes(UTF_8);
      call(Request.of(new SaslHandshakeRequestData().setMechanism("PLAIN"), 1));
      call(Request.of(new SaslAuthenticateRequestData().setAuthBytes(login), 1));
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  /** What the node offers, but for logins. */
  List<ApiVersion> apis() throws IOException {
    var answer = (ApiVersionsResponseData) call(Request.of(new ApiVersionsRequestData(), 0));
    return answer.apiKeys().stream()
        .filter(api -> !ApiKeys.forId(api.apiKey()).name.startsWith("Sasl"))
        .toList();
  }

  ApiMessage call(Request request) throws IOException {
    send(request, "raw");
    return receive();
  }

  void send(Request request, String clientId) throws IOException {
    var header = new RequestHeader(request.key(), request.version(), clientId, correlationId++);
    ByteBuffer head =
        MessageUtil.toByteBufferAccessor(header.data(), header.headerVersion()).buffer();
    int size = head.remaining() + request.body().length;
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(4 + head.remaining()).putInt(size).put(head).array());
    unanswered.add(header);
    socket.getOutputStream().write(request.body());
  }

  /** Sends only the start of a request of this size. */
  void announce(int bytes) throws IOException {
    var start = ByteBuffer.allocate(64).putInt(bytes).putShort(ApiKeys.API_VERSIONS.id);
    socket.getOutputStream().write(start.array());
  }

  ApiMessage receive() throws IOException {
    try {
      return receiveWithin(Program.PATIENCE);
    } catch (SocketTimeoutException e) {
      throw new AssertionError("no answer to " + unanswered.element(), e);
    }
  }

  /** After a timeout, the connection is of no more use. */
  ApiMessage receiveWithin(Duration patience) throws IOException {
    socket.setSoTimeout((int) patience.toMillis());
    var in = new DataInputStream(socket.getInputStream());
    var frame = ByteBuffer.allocate(in.readInt());
    in.readFully(frame.array());
    RequestHeader asked = unanswered.remove();
    var header = ResponseHeader.parse(frame, asked.toResponseHeader().headerVersion());
    assertThat(header.correlationId()).isEqualTo(asked.correlationId());
    ApiMessage answer = asked.apiKey().messageType.newResponse();
    answer.read(new ByteBufferAccessor(frame), asked.apiVersion());
    assertThat(frame.remaining()).as("bytes after the answer to %s", asked).isZero();
    return answer;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
