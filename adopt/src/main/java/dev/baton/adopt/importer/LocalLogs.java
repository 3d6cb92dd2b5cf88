package dev.baton.adopt.importer;

import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.UpstreamChange;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Baton's partitions, as the importer needs them. */
interface LocalLogs {
  @Nullable Route route(PartitionId id);

  long startOffset(PartitionId id);

  long endOffset(PartitionId id);

  /** When the move that takes the partition passed its plan, by the wall clock, or else zero. */
  long plannedAtMs(PartitionId id);

  /** Compares the copy with Kafka's log by what they mean, while the answer is wanted. */
  void check(PartitionId id, BooleanSupplier isWanted, Consumer<Compared> done);

  /** The reply comes later, and after an {@code OK} the route shows the change. */
  void write(PartitionId id, UpstreamChange.Builder change, Consumer<Reply> done);
}
