package dev.baton.server.signpost;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.kafka.clients.KnownClient;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Finds the client id in the header of a connection's first Kafka request, as that passes. */
final class FirstRequest {
  /** The request's size, key, version and correlation id come first. */
  private static final int ID_LENGTH_POSITION = 12;

  private static final int ID_POSITION = ID_LENGTH_POSITION + Short.BYTES;
  private static final int MAX_ID_BYTES = 200;

  private FirstRequest() {}

  /**
   * Passes on each byte that it reads at once. It finds nothing in TLS or in another signpost's
   * introduction, as only a request begins with a zero.
   */
  static Optional<String> clientId(InputStream from, OutputStream to) throws IOException {
    var head = ByteBuffer.allocate(ID_POSITION + MAX_ID_BYTES);
    int length = 0;
    while (head.position() < ID_POSITION + length) {
      int count = from.read(head.array(), head.position(), head.remaining());
      to.write(head.array(), head.position(), Math.max(count, 0));
      if (count < 0 || head.get(0) != 0) {
        return Optional.empty();
      }
      head.position(head.position() + count);
      length = Math.clamp(head.getShort(ID_LENGTH_POSITION), 0, MAX_ID_BYTES);
    }
    return Optional.of(KnownClient.printable(new String(head.array(), ID_POSITION, length, UTF_8)));
  }
}
