package dev.baton.core.peer;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.BufferSizes;
import dev.baton.core.codec.MessageReader;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Piece;
import org.jspecify.annotations.Nullable;

/** Puts a link's bulk messages together again. */
final class Reassembler {
  /** Reads from one array for all links. From the pieces, Protobuf would copy a payload twice. */
  static final class Parser {
    private static final int MAX_KEPT_BYTES = BufferSizes.capacityFor(3 << 20);

    private final MessageReader reader;
    private byte[] kept = new byte[0];

    Parser(MessageReader reader) {
      this.reader = reader;
    }

    void read(Member from, ByteString pieces) {
      int size = pieces.size();
      if (size > kept.length && size <= MAX_KEPT_BYTES) {
        kept = new byte[Math.min(2 * size, MAX_KEPT_BYTES)];
      }
      byte[] whole = size > kept.length ? new byte[size] : kept;
      pieces.copyTo(whole, 0);
      reader.read(from, whole, 0, size);
    }
  }

  private ByteString received = ByteString.EMPTY;

  /** Gives the message that this piece completes. The rest of one that lost a piece is ignored. */
  @Nullable ByteString add(Piece piece) {
    if (piece.getOffset() == 0) {
      clear();
    } else if (piece.getOffset() != received.size()) {
      return null;
    }
    received = received.concat(piece.getBytes());
    if (!piece.getLast()) {
      return null;
    }
    ByteString whole = received;
    clear();
    return whole;
  }

  void clear() {
    received = ByteString.EMPTY;
  }
}
