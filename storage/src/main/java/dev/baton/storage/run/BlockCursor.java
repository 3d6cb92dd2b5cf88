package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.ReadAhead;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Walks the chain of block headers from a mark. Checking bodies is left to whoever uses them. */
final class BlockCursor {
  private final ReadAhead bytes;
  private final PartitionId partition;
  private Mark at;

  BlockCursor(DiskFile file, PartitionId partition, Mark start, long endPosition) {
    this.bytes = new ReadAhead(file, endPosition);
    this.partition = partition;
    at = start;
  }

  Mark mark() {
    return at;
  }

  /** The first offset of the next block. */
  long offset() {
    return at.offset();
  }

  /** Gives null at the end, and at a header that is damaged or does not continue the chain. */
  @Nullable Block next() throws IOException {
    var header = Block.Header.decode(bytes.read(at.position(), Block.HEADER_BYTES), partition);
    if (header == null || header.firstOffset() != at.offset()) {
      return null;
    }
    var block =
        new Block(header, bytes.read(at.position() + Block.HEADER_BYTES, header.bodyBytes()));
    at = at.after(header);
    return block;
  }
}
