package dev.baton.adopt.importer;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.UpstreamChange;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Baton's partitions, as the importer needs them. */
interface LocalLogs {
  @Nullable Route route(PartitionId id);

  long endOffset(PartitionId id);

  /** The topic's {@code delete.retention.ms}, or the largest number if it is not compacted. */
  long tombstoneMs(PartitionId id);

  /** The reply comes later, and after an {@code OK} the route shows the change. */
  void write(PartitionId id, UpstreamChange.Builder change, Consumer<Reply> done);
}
