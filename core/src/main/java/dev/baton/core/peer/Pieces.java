package dev.baton.core.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Piece;
import org.jspecify.annotations.Nullable;

/** Puts a link's bulk messages together again. */
final class Pieces {
  /** Parses from one array for all links. From the pieces, Protobuf would copy a payload twice. */
  static final class Parser {
    private static final int MAX_KEPT_BYTES = 4 << 20;

    private byte[] whole = new byte[0];

    PeerMessage parse(ByteString pieces) throws InvalidProtocolBufferException {
      int size = pieces.size();
      if (size > MAX_KEPT_BYTES) {
        return PeerMessage.parseFrom(pieces);
      }
      if (size > whole.length) {
        whole = new byte[Math.min(2 * size, MAX_KEPT_BYTES)];
      }
      pieces.copyTo(whole, 0);
      return PeerMessage.parser().parseFrom(whole, 0, size);
    }
  }

  private ByteString received = ByteString.EMPTY;

  /** Gives the message that this piece completes. The rest of one that lost a piece is ignored. */
  @Nullable PeerMessage add(Piece piece, Parser parser) {
    if (piece.getOffset() == 0) {
      clear();
    } else if (piece.getOffset() != received.size()) {
      return null;
    }
    received = received.concat(piece.getBytes());
    if (!piece.getLast()) {
      return null;
    }
    try {
      return parser.parse(received);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("the pieces of a message do not fit together", e);
    } finally {
      clear();
    }
  }

  void clear() {
    received = ByteString.EMPTY;
  }
}
