package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * When a Release lets earlier members go, no member's history has a garbled batch from before the
 * Seal. A store frees expired and compacted batches only later, and those are no history. The one
 * exception is a stand-in that has not stored that batch, and so takes no copy away. It had a lent
 * seat, or else it has had one only since the last Release, goes alone, and the batch is a plain
 * one.
 */
final class ReleasedHistoryIsRight implements Witness {
  private record Copy(Member holder, PartitionId key, long offset) {}

  private record Stored(int node, PartitionId key, long offset) {}

  /** One partition, as of the highest index that any node has applied. */
  private static final class Chain {
    final Map<PartitionId, Long> lastOffsets = new HashMap<>();
    final Set<Integer> keepers = new HashSet<>();
    final Set<Integer> seatedByLoan = new HashSet<>();
    final Set<Integer> seatedSinceRelease = new HashSet<>();
    Map<PartitionId, Long> lastOffsetsAtSeal = Map.of();
    Map<PartitionId, List<Chunk>> retained = Map.of();
    Leg leg = Leg.getDefaultInstance();
    long index;
  }

  private final Map<PartitionId, Chain> chains = new HashMap<>();
  private final Set<Copy> garbled = new LinkedHashSet<>();
  private final Set<Stored> everStored = new HashSet<>();

  /** A store that finds damage does not say which of that partition's batches it has dropped. */
  @Override
  public void on(Member at, Event event, PartitionId partition) {
    if (event == Event.DAMAGE_FOUND) {
      garbled.removeIf(copy -> copy.holder.equals(at) && copy.key.owner().equals(partition));
    }
  }

  @Override
  public void leading(Member leader, PartitionId partition, long leg, long term) {
    if (leg > chain(partition).leg.getNumber()) {
      chain(partition).keepers.add(leader.getNode());
    }
  }

  @Override
  public void stored(Member by, PartitionId key, Batch batch, boolean isNew) {
    if (key.isManifests()) {
      // Each node writes its own, so no earlier member has a better copy.
      return;
    }
    chain(key.owner()).lastOffsets.merge(key, batch.getBaseOffset(), Math::max);
    everStored.add(new Stored(by.getNode(), key, batch.getBaseOffset()));
    if (isNew && Garbling.isGarbled(batch)) {
      garbled.add(new Copy(by, key, batch.getBaseOffset()));
    }
  }

  @Override
  public void removed(Member by, PartitionId key, long fromOffset, long toOffset) {
    garbled.removeIf(
        copy ->
            copy.holder.equals(by)
                && copy.key.equals(key)
                && fromOffset <= copy.offset
                && copy.offset < toOffset);
  }

  @Override
  public void releasing(PartitionId partition, Map<PartitionId, List<Chunk>> retained) {
    chain(partition).retained = retained;
  }

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (!entry.hasSeal() && !entry.hasRelease() && !entry.getPlan().getLends()) {
      return;
    }
    Chain chain = chain(partition);
    if (index <= chain.index) {
      return;
    }
    chain.index = index;
    if (entry.hasPlan()) {
      chain.seatedByLoan.addAll(entry.getPlan().getTarget().getNodesList());
    } else if (entry.hasSeal()) {
      chain.leg.getMembersList().forEach(member -> chain.keepers.add(member.getNode()));
      Routes.nodes(entry.getSeal().getNext()).stream()
          .filter(node -> !chain.keepers.contains(node))
          .forEach(chain.seatedSinceRelease::add);
      chain.leg = entry.getSeal().getNext();
      chain.lastOffsetsAtSeal = Map.copyOf(chain.lastOffsets);
    } else {
      chain.leg.getMembersList().forEach(member -> chain.keepers.remove(member.getNode()));
      garbled.forEach(copy -> check(chain, copy));
      chain.seatedByLoan.removeAll(chain.keepers);
      chain.leg.getMembersList().forEach(member -> chain.seatedByLoan.remove(member.getNode()));
      chain.seatedSinceRelease.clear();
      chain.keepers.clear();
    }
  }

  private void check(Chain chain, Copy copy) {
    Violation.unless(
        copy.offset > chain.lastOffsetsAtSeal.getOrDefault(copy.key, -1L)
            || !isRetained(chain, copy)
            || !chain.leg.getMembersList().contains(copy.holder)
            || chain.keepers.stream().allMatch(node -> stoodInWithout(chain, node, copy)),
        this,
        () ->
            "nodes %s were let go while node %d had a garbled batch of %s at %d"
                .formatted(chain.keepers, copy.holder.getNode(), copy.key, copy.offset));
  }

  private static boolean isRetained(Chain chain, Copy copy) {
    return chain.retained.getOrDefault(copy.key, List.of()).stream()
        .anyMatch(it -> it.getFirstOffset() <= copy.offset && copy.offset < it.getEndOffset());
  }

  private boolean stoodInWithout(Chain chain, int node, Copy copy) {
    boolean isAlone =
        chain.seatedSinceRelease.contains(node)
            && chain.keepers.size() == 1
            && copy.key.equals(copy.key.owner());
    return (isAlone || chain.seatedByLoan.contains(node))
        && !everStored.contains(new Stored(node, copy.key, copy.offset));
  }

  private Chain chain(PartitionId partition) {
    return chains.computeIfAbsent(partition, _ -> new Chain());
  }
}
