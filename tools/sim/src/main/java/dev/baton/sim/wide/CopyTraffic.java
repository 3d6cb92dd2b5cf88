package dev.baton.sim.wide;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Sizes;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.sim.world.Witness;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** Counts what each node sends to keep the copies of one partition current. */
final class CopyTraffic implements Witness {
  record Sender(int node, long envelopes, long bytes) {
    Sender plus(Sender more) {
      return new Sender(node, envelopes + more.envelopes, bytes + more.bytes);
    }
  }

  private final PartitionId partition;
  private final Map<Integer, Sender> senders = new HashMap<>();
  private int snapshots;

  CopyTraffic(PartitionId partition) {
    this.partition = partition;
  }

  /** Pieces do not say whose they are. Steps that change the catalog have hardly any others. */
  @Override
  public void sent(Envelope envelope) {
    long bytes = 0;
    for (PeerMessage message : envelope.getMessagesList()) {
      if (message.hasAppend() && message.getPartition() == partition.packed()) {
        bytes += message.getSerializedSize();
      }
    }
    if (partition.equals(PartitionId.CATALOG)) {
      bytes += envelope.getPiecesList().stream().mapToLong(it -> it.getBytes().size()).sum();
    }
    if (bytes > 0) {
      int node = envelope.getFrom().getNode();
      senders.merge(node, new Sender(node, 1, bytes), Sender::plus);
    }
  }

  @Override
  public void on(Member at, Observer.Event event, PartitionId about) {
    if (event == Observer.Event.SNAPSHOT_INSTALLED && about.equals(partition)) {
      snapshots++;
    }
  }

  /** The node that has sent the most bytes. */
  Sender busiest() {
    return senders.values().stream().max(Comparator.comparingLong(Sender::bytes)).orElseThrow();
  }

  /** How many copies had to be replaced whole. */
  int snapshots() {
    return snapshots;
  }

  @Override
  public String toString() {
    Sender busiest = busiest();
    return "its busiest sender sent %s in %d envelopes, and %d copies needed a snapshot"
        .formatted(Sizes.text(busiest.bytes()), busiest.envelopes(), snapshots);
  }
}
