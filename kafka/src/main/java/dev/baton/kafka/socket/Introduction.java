package dev.baton.kafka.socket;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes with which a signpost names its client, before any of the client's own and outside TLS.
 * It then waits for the node to echo their start. Anyone could send them, so the address that they
 * claim can only take rights away.
 */
public final class Introduction {
  /** No Kafka request or TLS record starts like this. */
  private static final byte[] MARK = "BATON".getBytes(US_ASCII);

  public static final int ECHOED_BYTES = MARK.length;

  /** A signpost that reaches no node sends this in place of the echo, and closes. */
  public static final byte REFUSAL = 0;

  /** One signpost may point to another. */
  static final int MAX_SIGNPOSTS = 8;

  private Introduction() {}

  public static byte[] of(InetAddress client) {
    byte[] address = client.getAddress();
    return ByteBuffer.allocate(MARK.length + address.length).put(MARK).put(address).array();
  }

  public static boolean begins(byte[] bytes) {
    return bytes.length >= MARK.length
        && Arrays.equals(bytes, 0, MARK.length, MARK, 0, MARK.length);
  }

  /** Null unless the bytes are exactly one introduction. */
  static @Nullable InetAddress read(ByteBuffer bytes) throws UnknownHostException {
    int length = bytes.limit() - MARK.length;
    if ((length != 4 && length != 16)
        || !bytes.slice(0, MARK.length).equals(ByteBuffer.wrap(MARK))) {
      return null;
    }
    byte[] address = new byte[length];
    bytes.get(MARK.length, address);
    return InetAddress.getByAddress(address);
  }
}
