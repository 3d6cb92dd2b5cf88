package dev.baton.cli.comparison;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** A connection that sends exactly what it is given, and opens again when the broker closes it. */
public final class Wire implements AutoCloseable {
  private static final int PATIENCE_MS = 30_000;

  private final Target target;
  private Socket socket;
  private int correlationId;

  public Wire(Target target) throws IOException {
    this.target = target;
    connect();
  }

  /** The answer, or none if the broker closed the connection instead. */
  public Optional<ApiMessage> call(ApiMessage request, short version) throws IOException {
    var key = ApiKeys.forId(request.apiKey());
    var header = new RequestHeader(key, version, "comparison", correlationId++);
    var body = RequestUtils.serialize(header.data(), header.headerVersion(), request, version);
    ByteBuffer frame;
    try {
      int size = body.remaining();
      socket.getOutputStream().write(ByteBuffer.allocate(4 + size).putInt(size).put(body).array());
      var in = new DataInputStream(socket.getInputStream());
      frame = ByteBuffer.wrap(in.readNBytes(in.readInt()));
    } catch (EOFException | SocketException closed) {
      reconnect();
      return Optional.empty();
    }
    var answered = ResponseHeader.parse(frame, header.toResponseHeader().headerVersion());
    ApiMessage response = key.messageType.newResponse();
    response.read(new ByteBufferAccessor(frame), version);
    if (answered.correlationId() != header.correlationId() || frame.hasRemaining()) {
      throw new IOException(target.address() + " gave a malformed answer to " + header);
    }
    return Optional.of(response);
  }

  void reconnect() throws IOException {
    socket.close();
    connect();
  }

  private void connect() throws IOException {
    socket = new Socket(Utils.getHost(target.address()), Utils.getPort(target.address()));
    socket.setSoTimeout(PATIENCE_MS);
    socket.setTcpNoDelay(true);
    if (target.hasLogin()) {
      byte[] login = ("\0" + target.user() + "\0" + target.password()).getBytes(UTF_8);
      call(new SaslHandshakeRequestData().setMechanism("PLAIN"), (short) 1);
      call(new SaslAuthenticateRequestData().setAuthBytes(login), (short) 1);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
