package dev.baton.core.peer;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.BufferSizes;
import dev.baton.core.codec.MessageReader;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Piece;
import java.util.ArrayDeque;
import java.util.Queue;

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

    /** Takes the message that is complete. A snapshot's bytes are gone before it is installed. */
    void read(Member from, Reassembler message) {
      decode(message);
      reader.deliver(from);
    }

    private void decode(Reassembler message) {
      int size = message.size;
      if (size > kept.length && size <= MAX_KEPT_BYTES) {
        kept = new byte[Math.min(2 * size, MAX_KEPT_BYTES)];
      }
      byte[] whole = size > kept.length ? new byte[size] : kept;
      for (int at = 0; !message.pieces.isEmpty(); ) {
        ByteString piece = message.pieces.remove();
        piece.copyTo(whole, at);
        at += piece.size();
      }
      message.clear();
      reader.decode(whole, 0, size);
    }
  }

  private final Queue<ByteString> pieces = new ArrayDeque<>(0);
  private int size;

  /** Whether this piece completes a message. The rest of one that lost a piece is ignored. */
  boolean add(Piece piece) {
    if (piece.getOffset() == 0) {
      clear();
    } else if (piece.getOffset() != size) {
      return false;
    }
    pieces.add(piece.getBytes());
    size += piece.getBytes().size();
    return piece.getLast();
  }

  void clear() {
    pieces.clear();
    size = 0;
  }
}
