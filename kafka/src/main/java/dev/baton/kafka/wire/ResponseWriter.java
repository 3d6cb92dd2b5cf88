package dev.baton.kafka.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.kafka.routing.Endpoint;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Writes the parts of a response whose form depends on whether its version is flexible. */
public final class ResponseWriter extends ByteBufferAccessor {
  /** The most that a length or a count takes. */
  private static final int LENGTH_BYTES = 5;

  private static final int MAX_BYTES_PER_CHAR = 3;

  private static final FastThreadLocal<ResponseWriter> LAST = new FastThreadLocal<>();

  private boolean flexible;
  private Set<Endpoint> namedLeaders = Set.of();

  private ResponseWriter(ByteBuffer out, boolean flexible) {
    super(out);
    this.flexible = flexible;
  }

  /** A loop writes nearly all answers to one buffer. It must be done with that one's last. */
  @SuppressWarnings("ReferenceEquality") // Buffers are equal by their contents.
  static ResponseWriter of(ByteBuffer out, boolean flexible) {
    ResponseWriter writer = LAST.get();
    if (writer == null || writer.buffer() != out) {
      writer = new ResponseWriter(out, flexible);
      LAST.set(writer);
    }
    writer.flexible = flexible;
    if (!writer.namedLeaders.isEmpty()) {
      writer.namedLeaders = Set.of();
    }
    return writer;
  }

  public static int maxBytes(@Nullable String text) {
    return LENGTH_BYTES + (text == null ? 0 : MAX_BYTES_PER_CHAR * text.length());
  }

  public static int maxBytes(Endpoint node) {
    return 2 * Integer.BYTES + maxBytes(node.host()) + maxBytes(node.rack()) + 1;
  }

  public static int maxBytes(Collection<Endpoint> nodes) {
    return nodes.isEmpty() ? 0 : nodes.stream().mapToInt(ResponseWriter::maxBytes).sum();
  }

  /** Of an array, or of records. */
  public void writeLength(int length) {
    if (flexible) {
      writeUnsignedVarint(length + 1);
    } else {
      writeInt(length);
    }
  }

  public void writeString(@Nullable String text) {
    int length = text == null ? -1 : text.length();
    byte[] bytes = text == null || isAscii(text) ? null : text.getBytes(UTF_8);
    length = bytes == null ? length : bytes.length;
    if (length > Short.MAX_VALUE) {
      throw new IllegalArgumentException("a string has " + length + " bytes");
    }
    if (flexible) {
      writeUnsignedVarint(length + 1);
    } else {
      writeShort((short) length);
    }
    if (bytes != null) {
      writeByteArray(bytes);
    } else if (text != null) {
      for (int i = 0; i < length; i++) {
        writeByte((byte) text.charAt(i));
      }
    }
  }

  private static boolean isAscii(String text) {
    int bits = 0;
    for (int i = 0; i < text.length(); i++) {
      bits |= text.charAt(i);
    }
    return bits <= Byte.MAX_VALUE;
  }

  public void writeTopic(String name, Uuid id, boolean byId) {
    if (byId) {
      writeUuid(id);
    } else {
      writeString(name);
    }
  }

  /** Ends a structure that has no tagged field. */
  public void endStruct() {
    if (flexible) {
      writeUnsignedVarint(0);
    }
  }

  /** Ends a partition, with its present leader as a tagged field. */
  public void endWithLeader(int tag, Endpoint leader, int leaderEpoch) {
    namedLeaders = namedLeaders.isEmpty() ? new LinkedHashSet<>() : namedLeaders;
    namedLeaders.add(leader);
    endWithLeaderId(tag, leader.id(), leaderEpoch);
  }

  /** The same, for a client that is to take the leader's address from its metadata. */
  public void endWithLeaderId(int tag, int leader, int leaderEpoch) {
    beginOnlyTag(tag, 2 * Integer.BYTES + 1);
    writeInt(leader);
    writeInt(leaderEpoch);
    endStruct();
  }

  /**
   * Ends a response, with the addresses of the leaders that it has named, if any, and of others.
   */
  public void endWithEndpoints(List<Endpoint> others) {
    if (namedLeaders.isEmpty()) {
      endStruct();
      return;
    }
    namedLeaders.addAll(others);
    int room = LENGTH_BYTES + maxBytes(namedLeaders);
    var field = new ResponseWriter(ByteBuffer.allocate(room), flexible);
    field.writeLength(namedLeaders.size());
    for (Endpoint node : namedLeaders) {
      field.writeInt(node.id());
      field.writeString(node.host());
      field.writeInt(node.port());
      field.writeString(node.rack());
      field.endStruct();
    }
    beginOnlyTag(0, field.buffer().position());
    writeByteBuffer(field.buffer().flip());
  }

  private void beginOnlyTag(int tag, int bytes) {
    writeUnsignedVarint(1);
    writeUnsignedVarint(tag);
    writeUnsignedVarint(bytes);
  }
}
