package dev.baton.control.salvage;

import dev.baton.core.compaction.ChunkRebuild;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.state.Chunks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads the stores, current and set aside, of all nodes that hold anything of a partition. */
final class HolderStores implements ChunkRebuild.Stores {
  private record Place(int node, PartitionId key) {}

  private record Hole(long from, long to) {}

  private final PartitionId partition;
  private final List<Integer> nodes;
  private final Salvager.Asker asker;
  private final Consumer<String> failed;

  /** The latest that each has shown, so that it is not asked again for every read. */
  private final Map<Place, Hole> holes = new HashMap<>();

  /**
   * @param nodes where several hold an offset, the first counts
   * @param failed hears, in place of a call's callback, of a node that is out of reach
   */
  HolderStores(
      PartitionId partition, List<Integer> nodes, Salvager.Asker asker, Consumer<String> failed) {
    this.partition = partition;
    this.nodes = nodes;
    this.asker = asker;
    this.failed = failed;
  }

  /** Gives what each node has of a compacted partition beyond an offset, in the nodes' order. */
  void manifests(long offset, Consumer<List<Finding.Strays>> done) {
    askEach(
        Inquiry.newBuilder().setStraysFrom(offset).setWithManifest(true), new ArrayList<>(), done);
  }

  void runs(Consumer<List<ChunkRebuild.Run>> done) {
    askEach(
        Inquiry.newBuilder().setStraysFrom(Long.MAX_VALUE).setWithRuns(true),
        new ArrayList<>(),
        answers -> {
          var runs = new ArrayList<ChunkRebuild.Run>();
          for (int i = 0; i < nodes.size(); i++) {
            for (Chunk run : answers.get(i).getRunsList()) {
              runs.add(new ChunkRebuild.Run(nodes.get(i), run));
            }
          }
          done.accept(runs);
        });
  }

  @Override
  public void read(int node, PartitionId key, long address, Consumer<List<Batch>> done) {
    ask(
        node,
        key,
        Inquiry.newBuilder().setStraysFrom(address),
        it -> done.accept(it.getBatchesList()));
  }

  @Override
  public void next(PartitionId key, long offset, Consumer<List<Batch>> done) {
    var place =
        new Place(
            Collections.min(
                nodes, Comparator.comparingLong(it -> earliest(new Place(it, key), offset))),
            key);
    long from = earliest(place, offset);
    if (from == Long.MAX_VALUE) {
      done.accept(List.of());
      return;
    }
    read(
        place.node(),
        key,
        from,
        batches -> {
          long first = batches.isEmpty() ? Long.MAX_VALUE : batches.getFirst().getBaseOffset();
          if (first == from) {
            done.accept(batches);
            return;
          }
          // One that begins earlier does not fit the others, as a recovery has overruled it.
          holes.put(place, new Hole(offset, first < from ? Chunks.end(batches.getFirst()) : first));
          next(key, offset, done);
        });
  }

  private long earliest(Place place, long offset) {
    Hole hole = holes.get(place);
    return hole != null && hole.from() <= offset ? Math.max(offset, hole.to()) : offset;
  }

  private void askEach(
      Inquiry.Builder inquiry, List<Finding.Strays> answers, Consumer<List<Finding.Strays>> done) {
    if (answers.size() == nodes.size()) {
      done.accept(answers);
      return;
    }
    ask(
        nodes.get(answers.size()),
        partition,
        inquiry,
        answer -> {
          answers.add(answer.toBuilder().clearBatches().build());
          askEach(inquiry, answers, done);
        });
  }

  private void ask(
      int node, PartitionId key, Inquiry.Builder inquiry, Consumer<Finding.Strays> done) {
    asker.ask(
        node,
        key,
        inquiry,
        finding -> {
          if (finding.hasStrays()) {
            done.accept(finding.getStrays());
          } else {
            failed.accept("node " + node + " may hold some of its records, and is out of reach");
          }
        });
  }
}
