package dev.baton.core.node;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.api.Operator;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Network;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * One node's protocol core. The host replays the journal into it, starts it, and then passes it
 * what arrives, all on the protocol loop.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Node {
  /**
   * What a node is told at its start.
   *
   * @param self this run's identity, with a fresh random incarnation; neither id is zero
   * @param seeds peer addresses in the node's own cluster, the same list on all its nodes
   * @param link peer addresses in a cluster whose realm this one joins, or none
   * @param checkpointBytes how much journal may build up before a checkpoint
   */
  public record Config(
      Member self, NodeInfo info, List<String> seeds, List<String> link, long checkpointBytes) {}

  public record Ports(
      Scheduler scheduler,
      RandomGenerator random,
      Network network,
      Journal journal,
      RecordStore store,
      GroupShard.CoordinatorFactory coordinators,
      Observer observer) {}

  public Node(Config config, Ports ports) {}

  /** Takes the journal's next record. All come before {@link #start}. */
  public void recover(JournalRecord record) {}

  public void start() {}

  public void receive(Envelope envelope) {}

  /** The connection that carried this incarnation's envelopes has closed. */
  public void connectionLost(Member peer) {}

  /** For use once {@link Observer#stageChanged} has said {@code SERVING}. */
  public Broker broker() {
    throw new UnsupportedOperationException();
  }

  public Operator operator() {
    throw new UnsupportedOperationException();
  }
}
