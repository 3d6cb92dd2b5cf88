package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.DiskFile;
import java.io.IOException;
import java.util.Optional;

/** Works a run out from its blocks, where nothing describes it. */
public final class RunSearch {
  private RunSearch() {}

  /** The partition's chain of blocks that begins at a position, with the index that follows it. */
  public static Optional<Run> at(DiskFile file, RunFile name, PartitionId partition, long position)
      throws IOException {
    var block = Block.Header.decode(file.read(position, Block.HEADER_BYTES), partition);
    if (block == null) {
      return Optional.empty();
    }
    Run start = Run.empty(name, partition, block.firstOffset(), position);
    Mark end = start.start();
    while (block != null && block.firstOffset() == end.offset()) {
      end = end.after(block);
      block = Block.Header.decode(file.read(end.position(), Block.HEADER_BYTES), partition);
    }
    Run run = start.with(end, end.position(), 0);
    while (Mark.decode(file.read(run.indexEndPosition(), Mark.BYTES), name.number()) != null) {
      run = run.with(end, end.position(), run.indexEntries() + 1);
    }
    return Optional.of(run);
  }
}
