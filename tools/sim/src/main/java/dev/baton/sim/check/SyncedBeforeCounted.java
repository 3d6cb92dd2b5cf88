package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Snapshot;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No node acknowledges an index that its journal has yet to sync, and no batch is folded in before
 * most of its leg's members have synced it. Clients would notice only if several machines lost
 * power within that moment, which few seeds bring about.
 */
final class SyncedBeforeCounted implements Witness {
  private record Copy(int node, long partition) {}

  /** As one node knows it: an abandoned cluster may use the same numbers for other legs. */
  private record LegName(Copy copy, long number) {}

  /** The highest index that each node has ever synced, on any disk. */
  private final Map<Copy, Long> synced = new HashMap<>();

  private final Map<LegName, Leg> legs = new HashMap<>();

  @Override
  public void reopened(int node, RecordStore store, List<JournalRecord> journal) {
    journal.forEach(record -> synced(node, record));
  }

  @Override
  public void synced(int node, JournalRecord record) {
    var copy = new Copy(node, record.getPartition());
    JournalRecord.Entries entries = record.getEntries();
    long index = entries.getFirstIndex() + entries.getEntriesCount() - 1;
    if (record.hasCheckpoint()) {
      Snapshot snapshot = record.getCheckpoint().getSnapshot();
      index = snapshot.getIndex() + record.getCheckpoint().getTailCount();
      noteLeg(copy, snapshot.getRoute().getLeg());
    }
    synced.merge(copy, index, Math::max);
  }

  @Override
  public void sent(Envelope envelope) {
    int node = envelope.getFrom().getNode();
    for (PeerMessage message : envelope.getMessagesList()) {
      if (message.hasAck() && !message.getAck().getRefused()) {
        long index = message.getAck().getIndex();
        Violation.unless(
            hasSynced(node, message.getPartition(), index),
            this,
            () ->
                "node %d acknowledged index %d of %s before it was on disk"
                    .formatted(node, index, PartitionId.unpack(message.getPartition())));
      }
    }
  }

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    var copy = new Copy(by.getNode(), partition.packed());
    if (entry.hasSeal()) {
      noteLeg(copy, entry.getSeal().getNext());
    }
    Leg leg = legs.get(new LegName(copy, entry.getLeg()));
    if (entry.hasRecords() && leg != null) {
      long copies =
          leg.getMembersList().stream()
              .filter(member -> hasSynced(member.getNode(), partition.packed(), index))
              .count();
      Violation.unless(
          copies > leg.getMembersCount() / 2,
          this,
          () ->
              "node %d folded index %d of %s in, which only %d members had on disk"
                  .formatted(by.getNode(), index, partition, copies));
    }
  }

  private void noteLeg(Copy copy, Leg leg) {
    legs.put(new LegName(copy, leg.getNumber()), leg);
  }

  private boolean hasSynced(int node, long partition, long index) {
    return synced.getOrDefault(new Copy(node, partition), 0L) >= index;
  }
}
