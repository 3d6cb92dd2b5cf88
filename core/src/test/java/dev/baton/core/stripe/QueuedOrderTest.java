package dev.baton.core.stripe;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.LinkResets;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.leg.ReplicaListener;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Resign;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.AlwaysForking;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What must not overtake the steps that wait in a stripe. */
class QueuedOrderTest {
  private static final PartitionId PARTITION = new PartitionId(16, 0);
  private static final PeerMessage ACK = message().setAck(Ack.newBuilder().setIndex(1)).build();

  private final TestRealm realm = new TestRealm();
  private final TestNode sender = realm.start(1);
  private final TestNode node;

  QueuedOrderTest() {
    realm.setThreads(new AlwaysForking());
    node = realm.start(2);
    realm.settle();
  }

  @Test
  void aLinksOtherMessagesKeepTheirPlaceAmongQueuedOnes() {
    List<PeerMessage> sent =
        List.of(ACK, message().setResign(Resign.getDefaultInstance()).build(), ACK);
    sent.forEach(message -> sender.host.peers().send(2, message));
    realm.settle();

    assertThat(node.received).isEqualTo(sent);
  }

  @Test
  void aResetFollowsTheMessagesThatAreQueued() {
    sender.host.peers().send(2, ACK);
    realm.scheduler.runFor(0);
    realm.scheduler.after(
        1,
        () -> {
          assertThat(node.received).isEmpty();
          node.host.peers().connectionLost(sender.host.self());
          assertThat(node.received).containsExactly(ACK);
        });
    realm.scheduler.runFor(1);

    assertThat(node.sees(1)).isFalse();
  }

  @Test
  void aTermThatEndsGivesBackItsQueuedCallsBeforeAnyLaterOneCanBeForwarded() {
    var replicas =
        new Replicas(
            node.host,
            RelaySettings.DEFAULT,
            LinkResets.REPLICAS_PER_TURN,
            new ReplicaListener() {});
    var control = PartitionId.control(node.host.cluster());
    replicas.create(ledAlone(control).setControl(ControlState.getDefaultInstance()).build());
    Snapshot data = ledAlone(PARTITION).setData(DataState.getDefaultInstance()).build();
    Leadership term = requireNonNull(requireNonNull(replicas.create(data)).leadership());
    node.calls.serve(PARTITION, term, (_, done) -> done.accept(Replies.of(Status.REFUSED)));

    var answers = new ArrayList<Status>();
    node.calls.call(PARTITION, Request.getDefaultInstance(), it -> answers.add(it.getStatus()));
    replicas.adopt(data);

    assertThat(node.calls.heldCalls()).isOne();
    realm.scheduler.runFor(0);
    assertThat(answers).isEmpty();
  }

  private Snapshot.Builder ledAlone(PartitionId partition) {
    Leg leg = Leg.newBuilder().setNumber(1).addMembers(node.host.self()).build();
    return Snapshot.newBuilder().setRoute(Routes.first(partition, leg));
  }

  private static PeerMessage.Builder message() {
    return PeerMessage.newBuilder().setPartition(PARTITION.packed());
  }
}
