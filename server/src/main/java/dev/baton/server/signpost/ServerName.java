package dev.baton.server.signpost;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Reads the host that a TLS client has dialled, from its first record (RFC 6066, section 3). */
final class ServerName {
  private static final int RECORD_HEADER_BYTES = 5;
  private static final byte HANDSHAKE = 22;

  /** The handshake's type and length, the version, and the client's random bytes. */
  private static final int FIXED_HELLO_BYTES = 4 + 2 + 32;

  private static final short SERVER_NAME_EXTENSION = 0;

  private ServerName() {}

  /** Of what is not TLS, such as another signpost's introduction, it reads all that has come. */
  static byte[] readFirstRecord(InputStream client) throws IOException {
    byte[] header = client.readNBytes(RECORD_HEADER_BYTES);
    boolean isTls = header.length == RECORD_HEADER_BYTES && header[0] == HANDSHAKE;
    int length =
        isTls
            ? ByteBuffer.wrap(header).getChar(3)
            : Math.min(client.available(), Character.MAX_VALUE);
    byte[] body = client.readNBytes(length);
    return ByteBuffer.allocate(header.length + body.length).put(header).put(body).array();
  }

  /** A client that has dialled an IP address names no host. */
  static Optional<String> in(byte[] firstRecord) {
    try {
      ByteBuffer hello = ByteBuffer.wrap(firstRecord);
      take(hello, RECORD_HEADER_BYTES + FIXED_HELLO_BYTES);
      take(hello, Byte.toUnsignedInt(hello.get())); // The session.
      take(hello, hello.getChar()); // The cipher suites.
      take(hello, Byte.toUnsignedInt(hello.get())); // The compression methods.
      hello.getChar(); // The length of the extensions.
      while (hello.getShort() != SERVER_NAME_EXTENSION) {
        take(hello, hello.getChar());
      }
      take(hello, 2 + 2 + 1); // The lengths of the extension and its list, and the name's type.
      return Optional.of(new String(take(hello, hello.getChar()), US_ASCII));
    } catch (BufferUnderflowException _) {
      return Optional.empty();
    }
  }

  private static byte[] take(ByteBuffer from, int count) {
    var taken = new byte[count];
    from.get(taken);
    return taken;
  }
}
