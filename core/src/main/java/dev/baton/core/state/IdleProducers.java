package dev.baton.core.state;

import com.google.protobuf.ByteString;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.DataState.IdleBlock;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The producers that have lost their rows in a {@link ProducerTable}, each with its last batch in
 * about 15 bytes. One gets its row back with its next batch.
 *
 * <p>Some libraries give a retry new timestamps, so once its first copy has left the log, only its
 * sequence tells it from a new batch. Past a limit the oldest are dropped all the same. Their ids
 * are noted, so that a port refuses what it then cannot prove new.
 *
 * <p>Blocks are a stored format. They have the fields of each {@link Idle} in order, the id and the
 * offset by how they differ from those before.
 */
final class IdleProducers {
  /** The last batch has the count, offset and fingerprint. For the rest see {@link Sequences}. */
  record Idle(
      long id,
      int owner,
      int epoch,
      int start,
      int next,
      int count,
      long offset,
      int fingerprint,
      @Nullable Refusal refusal) {
    int lastEpoch() {
      return refusal == null ? epoch : Math.max(epoch, refusal.getEpoch());
    }
  }

  /** How many are kept for each row of the table, which takes some seven times the room. */
  static final int KEPT_PER_ROW = 4;

  /** A lookup reads whole blocks. */
  private static final int PER_BLOCK = 256;

  private static final int FIELDS = 8;
  private static final int MAX_RANGES = 256;

  /** Oldest first. They are immutable, so snapshots share them. */
  private final List<IdleBlock> blocks;

  /** They cover all that have ever been here, so a new producer seldom needs a lookup. */
  private List<ProducerRange> seen;

  private List<ProducerRange> dropped;

  IdleProducers(DataState state) {
    blocks = new ArrayList<>(state.getIdleProducersList());
    seen = state.getIdleRangesList();
    dropped = state.getDroppedProducersList();
  }

  /** Takes the producers that have just left a table of that many rows, and gives those dropped. */
  List<ProducerRange> add(List<Idle> gone, int rows) {
    if (gone.isEmpty()) {
      return List.of();
    }
    List<ProducerRange> ids = gone.stream().map(it -> ProducerRanges.only(it.id, 0)).toList();
    seen = ProducerRanges.union(seen, ids, MAX_RANGES);
    var newest = new ArrayList<Idle>(blocks.isEmpty() ? List.of() : unpack(blocks.removeLast()));
    newest.addAll(gone);
    for (int from = 0; from < newest.size(); from += PER_BLOCK) {
      blocks.add(pack(newest.subList(from, Math.min(from + PER_BLOCK, newest.size()))));
    }
    return dropOldest(blocks.stream().mapToInt(IdleBlock::getCount).sum() - rows * KEPT_PER_ROW);
  }

  boolean isEmpty() {
    return blocks.isEmpty();
  }

  boolean has(long id) {
    return blockOf(id) >= 0;
  }

  @Nullable Idle find(long id) {
    int block = blockOf(id);
    return block < 0
        ? null
        : unpack(blocks.get(block)).stream().filter(it -> it.id == id).findAny().orElseThrow();
  }

  @Nullable Idle remove(long id) {
    int block = blockOf(id);
    if (block < 0) {
      return null;
    }
    List<Idle> all = unpack(blocks.get(block));
    Idle found = all.stream().filter(it -> it.id == id).findAny().orElseThrow();
    all.remove(found);
    replace(block, all);
    return found;
  }

  boolean mayHaveDropped(long id, int epoch) {
    return ProducerRanges.cover(dropped, id, epoch);
  }

  List<ProducerRange> everyone() {
    return seen;
  }

  long bytes() {
    return blocks.stream().mapToLong(IdleBlock::getSerializedSize).sum();
  }

  void writeTo(DataState.Builder state) {
    state.addAllIdleProducers(blocks).addAllIdleRanges(seen).addAllDroppedProducers(dropped);
  }

  private int blockOf(long id) {
    if (!ProducerRanges.cover(seen, id, 0)) {
      return -1;
    }
    for (int i = blocks.size() - 1; i >= 0; i--) {
      IdleBlock block = blocks.get(i);
      if (block.getLowestId() <= id
          && id <= block.getHighestId()
          && unpack(block).stream().anyMatch(it -> it.id == id)) {
        return i;
      }
    }
    return -1;
  }

  private List<ProducerRange> dropOldest(int count) {
    var ids = new ArrayList<ProducerRange>();
    while (ids.size() < count) {
      List<Idle> all = unpack(blocks.getFirst());
      List<Idle> going = all.subList(0, Math.min(count - ids.size(), all.size()));
      going.forEach(it -> ids.add(ProducerRanges.only(it.id, it.lastEpoch())));
      going.clear();
      replace(0, all);
    }
    dropped = ids.isEmpty() ? dropped : ProducerRanges.union(dropped, ids, MAX_RANGES);
    return ids;
  }

  /** What is left joins the next block if it fits, or blocks would dwindle to one producer each. */
  private void replace(int block, List<Idle> left) {
    blocks.remove(block);
    if (block < blocks.size() && left.size() + blocks.get(block).getCount() <= PER_BLOCK) {
      left.addAll(unpack(blocks.remove(block)));
    }
    if (!left.isEmpty()) {
      blocks.add(block, pack(left));
    }
  }

  private static IdleBlock pack(List<Idle> all) {
    byte[] bytes = new byte[all.size() * FIELDS * Varints.MAX_BYTES];
    var out = new Varints().at(bytes, 0);
    long id = 0;
    long offset = 0;
    for (Idle idle : all) {
      out.write(idle.id - id);
      out.write(idle.owner);
      out.write(idle.epoch);
      out.write(idle.start);
      out.write(idle.next);
      out.write(idle.count);
      out.write(idle.offset - offset);
      out.writeFixed(idle.fingerprint);
      id = idle.id;
      offset = idle.offset;
    }
    var ids = all.stream().mapToLong(Idle::id).summaryStatistics();
    return IdleBlock.newBuilder()
        .setLowestId(ids.getMin())
        .setHighestId(ids.getMax())
        .setCount(all.size())
        .setPacked(ByteString.copyFrom(bytes, 0, out.position()))
        .addAllRefusals(all.stream().map(Idle::refusal).filter(Objects::nonNull).toList())
        .build();
  }

  private static List<Idle> unpack(IdleBlock block) {
    var in = new Varints().at(block.getPacked().toByteArray(), 0);
    var all = new ArrayList<Idle>(block.getCount());
    long id = 0;
    long offset = 0;
    int refused = 0;
    while (all.size() < block.getCount()) {
      id += in.read();
      int owner = in.readInt();
      int epoch = in.readInt();
      int start = in.readInt();
      int next = in.readInt();
      int count = in.readInt();
      offset += in.read();
      boolean isRefused =
          refused < block.getRefusalsCount() && block.getRefusals(refused).getProducerId() == id;
      Refusal refusal = isRefused ? block.getRefusals(refused++) : null;
      all.add(new Idle(id, owner, epoch, start, next, count, offset, in.readFixed(), refusal));
    }
    return all;
  }
}
