package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.disk.ReadAhead;
import java.io.IOException;
import java.util.Optional;

/** Works a run out from its blocks, where nothing describes it. */
public final class RunSearch {
  private RunSearch() {}

  /**
   * Where the blocks go on behind a bad header. A record's bytes may look like a block, so only a
   * chain counts that leads on to a known position.
   */
  static Optional<Mark> behind(DiskFile file, PartitionId partition, Mark bad, long knownPosition)
      throws IOException {
    long end = Math.min(knownPosition, file.size());
    var bytes = new ReadAhead(file, end);
    long position = bad.position() + Block.HEADER_BYTES;
    while (position + Block.HEADER_BYTES <= end) {
      var block = Block.Header.decode(bytes.read(position, Block.HEADER_BYTES), partition);
      if (block == null || block.firstOffset() <= bad.offset()) {
        position++;
        continue;
      }
      var first = new Mark(block.firstOffset(), position, bad.maxTimestampBefore());
      position = endOfChain(file, partition, first, end).position();
      if (position + Block.HEADER_BYTES > end) {
        return Optional.of(first);
      }
    }
    return Optional.empty();
  }

  /** The partition's chain of blocks that begins at a position, with the index that follows it. */
  public static Optional<Run> at(DiskFile file, RunFile name, PartitionId partition, long position)
      throws IOException {
    var block = Block.Header.decode(file.read(position, Block.HEADER_BYTES), partition);
    if (block == null) {
      return Optional.empty();
    }
    Run start = Run.empty(name, partition, block.firstOffset(), position);
    Mark end = endOfChain(file, partition, start.start(), Long.MAX_VALUE);
    Run run = start.with(end, end.position(), 0);
    while (Mark.decode(file.read(run.indexEndPosition(), Mark.BYTES), name.number()) != null) {
      run = run.with(end, end.position(), run.indexEntries() + 1);
    }
    return Optional.of(run);
  }

  private static Mark endOfChain(DiskFile file, PartitionId partition, Mark start, long limit)
      throws IOException {
    Mark end = start;
    while (end.position() < limit) {
      var block = Block.Header.decode(file.read(end.position(), Block.HEADER_BYTES), partition);
      if (block == null || block.firstOffset() != end.offset()) {
        break;
      }
      end = end.after(block);
    }
    return end;
  }
}
