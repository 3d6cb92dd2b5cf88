package dev.baton.core.peer;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Piece;
import org.jspecify.annotations.Nullable;

/** Puts a link's bulk messages together again. */
final class Pieces {
  private ByteString received = ByteString.EMPTY;

  /** Gives the message that this piece completes. The rest of one that lost a piece is ignored. */
  @Nullable PeerMessage add(Piece piece) {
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
      return PeerMessage.parseFrom(received);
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
