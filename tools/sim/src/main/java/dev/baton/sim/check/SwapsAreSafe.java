package dev.baton.sim.check;

import static dev.baton.core.model.CleanupPolicy.DELETE_RETENTION_MS;
import static dev.baton.core.model.CleanupPolicy.MIN_COMPACTION_LAG_MS;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.state.Slots;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.KeyedPayload.Item;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Judges each of compaction's swaps as it commits, whether or not anybody reads the result.
 *
 * <ul>
 *   <li>An address never holds two values.
 *   <li>Every member has flushed the new chunks, but for a minority that has said it has no room.
 *   <li>Such a member frees no live record that it had, until it has flushed a cleaned copy.
 *   <li>A record goes only once it is as old as {@code min.compaction.lag.ms}.
 *   <li>A key's latest record goes only if it is a tombstone, no older value is left, and it was
 *       first cleaned {@code delete.retention.ms} ago. It takes two wrong clocks to excuse less.
 * </ul>
 */
public final class SwapsAreSafe implements Witness {
  record Copy(int node, PartitionId key, long address) {}

  /** One partition, as of the highest index that any node has applied. */
  private static final class Chain {
    final NavigableMap<Long, Batch> byAddress = new TreeMap<>();
    final Set<Long> goneOffsets = new HashSet<>();
    final Map<Long, Long> firstCleanedMs = new HashMap<>();
    final Set<Long> addressesOfLastPass = new HashSet<>();
    final KeptInputs kept;
    List<Integer> members = List.of();
    Compact.Offer offer = Compact.Offer.getDefaultInstance();
    long index;
    long startOffset;
    long doneTo;

    Chain(KeptInputs kept) {
      this.kept = kept;
    }
  }

  private final Map<PartitionId, Chain> chains = new HashMap<>();
  private final Map<Integer, RecordStore> stores = new HashMap<>();
  private final Set<Copy> unflushed = new HashSet<>();
  private final Set<Copy> flushed = new HashSet<>();

  /** By the offer's first slot. */
  private final Set<Copy> declined = new HashSet<>();

  private final LatestSurvives tables;
  private final RetentionIsKept ages;
  private final WrongClocks clocks;
  private final LongSupplier nowMs;

  SwapsAreSafe(
      LatestSurvives tables, RetentionIsKept ages, WrongClocks clocks, LongSupplier nowMs) {
    this.tables = tables;
    this.ages = ages;
    this.clocks = clocks;
    this.nowMs = nowMs;
  }

  /** Whether a store has a cleaned chunk that the latest pass has not named. */
  public boolean hasLeftovers(RecordStore store, PartitionId partition) {
    PartitionId key = partition.cleaned();
    for (long address = store.firstHeld(key, 0);
        address != Long.MAX_VALUE;
        address = store.firstHeld(key, store.firstMissing(key, address))) {
      long held = address;
      if (chain(partition).addressesOfLastPass.stream()
          .noneMatch(listed -> listed <= held && held < listed + Slots.MAX_SPAN)) {
        return true;
      }
    }
    return false;
  }

  /** No entry of a partition names the members of its first leg. */
  public void startsOn(PartitionId partition, List<Integer> members) {
    if (chain(partition).members.isEmpty()) {
      chain(partition).members = members;
    }
  }

  @Override
  public void stored(Member by, PartitionId key, Batch batch, boolean isNew) {
    if (key.isCleaned()) {
      Batch meant = batch.toBuilder().setPayload(Garbling.original(batch)).build();
      Batch known = chain(key.owner()).byAddress.putIfAbsent(batch.getBaseOffset(), meant);
      demand(
          known == null || known.equals(meant),
          key,
          () -> "has two values at address " + batch.getBaseOffset());
      unflushed.add(new Copy(by.getNode(), key, batch.getBaseOffset()));
    }
  }

  @Override
  public void reopened(int node, RecordStore store, List<JournalRecord> journal) {
    stores.put(node, store);
    chains.values().forEach(it -> it.kept.onReopened(node));
  }

  @Override
  public void removed(Member by, PartitionId key, long fromOffset, long toOffset) {
    Chain chain = chains.get(key.owner());
    if (chain == null) {
      return;
    }
    int node = by.getNode();
    for (long offset : chain.kept.onRemoved(node, key, fromOffset, toOffset)) {
      demand(
          offset < chain.startOffset
              || chain.goneOffsets.contains(offset)
              || !chain.members.contains(node),
          key.owner(),
          () ->
              "loses its copy of offset %d on node %d, which a swap left out"
                  .formatted(offset, node));
    }
  }

  @Override
  public void sent(Envelope envelope) {
    for (PeerMessage message : envelope.getMessagesList()) {
      if (message.getOfferReport().getKeepsInputs()) {
        declined.add(
            new Copy(
                envelope.getFrom().getNode(),
                PartitionId.unpack(message.getPartition()),
                message.getOfferReport().getFirstSlot()));
      }
    }
  }

  @Override
  public Runnable flushing(Member by, Predicate<PartitionId> keys) {
    List<Copy> covered =
        unflushed.stream().filter(it -> it.node == by.getNode() && keys.test(it.key)).toList();
    return () -> {
      covered.forEach(unflushed::remove);
      flushed.addAll(covered);
    };
  }

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (!(entry.hasCompact() || entry.hasSeal() || entry.hasTrim())
        || index <= chain(partition).index) {
      return;
    }
    Chain chain = chain(partition);
    chain.index = index;
    Compact step = entry.getCompact();
    if (entry.hasSeal()) {
      chain.members = Routes.nodes(entry.getSeal().getNext());
    } else if (entry.hasTrim()) {
      chain.startOffset = Math.max(chain.startOffset, entry.getTrim().getBeforeOffset());
    } else if (step.hasClean()) {
      chain.doneTo = 0;
      chain.addressesOfLastPass.clear();
    } else if (step.hasOffer()) {
      chain.offer = step.getOffer();
    } else if (step.hasSwap() && step.getSwap().getFirstSlot() == chain.offer.getFirstSlot()) {
      checkSelection(partition, chain, offeredOffsets(partition, chain));
      chain.doneTo = chain.offer.getEndOffset();
    }
  }

  private Set<Long> offeredOffsets(PartitionId partition, Chain chain) {
    List<Integer> holders =
        chain.members.stream()
            .filter(
                node -> !declined.contains(new Copy(node, partition, chain.offer.getFirstSlot())))
            .toList();
    demand(
        holders.equals(chain.members) || holders.size() > chain.members.size() / 2,
        partition,
        () -> "swaps with only nodes " + holders);
    List<Integer> leftOut = chain.members.stream().filter(it -> !holders.contains(it)).toList();
    var offsets = new HashSet<Long>();
    for (Chunk chunk : chain.offer.getChunksList()) {
      long from = chunk.getAddress();
      chain.addressesOfLastPass.add(from);
      for (Batch batch :
          chain.byAddress.subMap(from, Slots.asStored(chunk).getEndOffset()).values()) {
        for (Item item : KeyedPayload.of(batch).items()) {
          offsets.add(item.offset());
          chain.kept.onSwappedIn(item.offset(), batch.getBaseOffset(), leftOut);
        }
        for (int node : holders) {
          demand(
              from < Slots.start(chain.offer.getFirstSlot())
                  || flushed.contains(new Copy(node, partition.cleaned(), batch.getBaseOffset())),
              partition,
              () -> "swaps in address %d, which node %d has not flushed".formatted(from, node));
        }
      }
    }
    return offsets;
  }

  private void checkSelection(PartitionId partition, Chain chain, Set<Long> kept) {
    var keysLeft = new HashSet<String>();
    for (Item item : tables.between(partition, chain.startOffset, chain.offer.getEndOffset())) {
      if (item.offset() >= chain.doneTo) {
        chain.firstCleanedMs.putIfAbsent(item.offset(), nowMs.getAsLong());
        if (kept.contains(item.offset())) {
          // The fold refuses a swap that something has overtaken.
          chain.goneOffsets.remove(item.offset());
        } else if (chain.goneOffsets.add(item.offset())) {
          checkRemoval(partition, chain, item, keysLeft);
        }
      }
      if (!chain.goneOffsets.contains(item.offset())) {
        keysLeft.add(item.key());
      }
    }
  }

  private void checkRemoval(PartitionId partition, Chain chain, Item item, Set<String> keysBefore) {
    long excusedMs = clocks.earlyMs() + clocks.backdatedMs();
    long ageMs = ages.longestAgeMs(partition, item.offset());
    demand(
        ageMs + excusedMs >= tables.leastAsked(partition, MIN_COMPACTION_LAG_MS),
        partition,
        () -> "removes %s at an age of %d ms".formatted(item, ageMs));
    if (tables.isReplaced(partition, item)) {
      return;
    }
    demand(item.isTombstone(), partition, () -> "removes " + item + ", its latest record");
    demand(
        !keysBefore.contains(item.key()),
        partition,
        () -> "removes " + item + ", and keeps an older value");
    long keptMs = nowMs.getAsLong() - chain.firstCleanedMs.getOrDefault(item.offset(), 0L);
    demand(
        keptMs + excusedMs >= tables.leastAsked(partition, DELETE_RETENTION_MS),
        partition,
        () -> "removes %s only %d ms after it was first cleaned".formatted(item, keptMs));
  }

  private void demand(boolean holds, PartitionId partition, Supplier<String> otherwise) {
    Violation.unless(holds, this, () -> partition + " " + otherwise.get());
  }

  private Chain chain(PartitionId partition) {
    return chains.computeIfAbsent(
        partition, _ -> new Chain(new KeptInputs(partition, stores, flushed::contains)));
  }
}
