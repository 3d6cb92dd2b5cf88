package dev.baton.core.testing;

import dev.baton.core.call.Calls;
import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.flow.Intake;
import dev.baton.core.leg.Host;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.DataThreads;
import dev.baton.core.port.Network;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.route.RouteTable;
import dev.baton.core.stripe.Stripes;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** One run of a node that has real links and calls, and notes what its links tell it. */
public final class TestNode implements Peers.Listener {
  public final Host host;
  public final Calls calls;
  public final MemoryJournal journal;
  public final MemoryStore store = new MemoryStore();
  public final List<PeerMessage> received = new ArrayList<>();
  public final List<Integer> resets = new ArrayList<>();

  TestNode(
      Member self,
      NodeInfo info,
      List<String> seeds,
      Network network,
      Scheduler scheduler,
      DataThreads threads) {
    var observer = new Observer() {};
    var directory = new NodeDirectory(self, info, scheduler, observer);
    directory.setNodeState(NodeState.newBuilder().setStage(NodeState.Stage.SERVING));
    var stripes = new Stripes(threads, scheduler);
    journal = new MemoryJournal(scheduler, new ArrayList<>());
    var intake = new Intake(scheduler, stripes, journal);
    var peers = new Peers(directory, seeds, network, scheduler, stripes, intake, this);
    host =
        new Host(
            scheduler,
            stripes,
            new SplittableRandom(self.getIncarnation()),
            stripes.wrap(journal),
            store,
            observer,
            directory,
            peers,
            new RouteTable(directory, peers, scheduler),
            new MemoryPlan(1 << 30));
    calls = new Calls(host);
  }

  public boolean sees(int node) {
    return host.directory().isUp(node);
  }

  @Override
  public void onAppend(Member from, AppendMessage append) {
    received.add(Encodings.parse(PeerMessage.parser(), append::writeTo));
  }

  @Override
  public void onAck(Member from, AckMessage ack) {
    received.add(Encodings.parse(PeerMessage.parser(), ack::writeTo));
  }

  @Override
  public void onMessage(Member from, PeerMessage message) {
    if (message.hasIntroduction()) {
      host.peers().introduce(message.getIntroduction());
      return;
    }
    received.add(message);
    if (message.hasAnswer()) {
      calls.onAnswer(from, message.getAnswer());
    }
  }

  @Override
  public void onReset(int node) {
    resets.add(node);
    calls.onReset(node);
  }
}
