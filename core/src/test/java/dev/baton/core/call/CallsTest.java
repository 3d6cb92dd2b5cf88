package dev.baton.core.call;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.LinkResets;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.ReplicaListener;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Answer;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.ControlState;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Suspect;
import dev.baton.core.route.RouteTable;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CallsTest {
  /** A node leads its control partition without being admitted first. */
  private static final PartitionId PARTITION = PartitionId.control(Samples.CLUSTER);

  private final TestRealm realm = new TestRealm();
  private final TestNode caller = realm.start(1);
  private final TestNode two = realm.start(2);
  private final TestNode three = realm.start(3);
  private final List<Status> answers = new ArrayList<>();

  @BeforeEach
  void meet() {
    realm.settle();
  }

  @Test
  void heldCallsAreForwardedInOrderAndNoneIsOvertaken() {
    call(idempotent(1));
    call(idempotent(2));
    routeTo(2, 1);
    call(idempotent(3));
    realm.scheduler.runFor(10);

    assertThat(sequencesAt(two)).containsExactly(1, 2, 3);
    answerAll(two, Status.OK);
    assertThat(answers).containsExactly(Status.OK, Status.OK, Status.OK);
  }

  @Test
  void aCallIsHeldForTwoSecondsAndNeverSentAfterwards() {
    call(idempotent(1));
    realm.scheduler.runFor(Calls.MAX_HOLD_MS - 1);
    assertThat(answers).isEmpty();

    realm.scheduler.runFor(100);
    routeTo(2, 1);
    realm.settle();
    assertThat(answers).containsExactly(Status.NO_LEADER);
    assertThat(two.received).isEmpty();
  }

  @Test
  void writesToAPartitionThatHasHadNoLeaderForLongAreRefusedAtOnceUntilItHasANewRoute() {
    call(idempotent(1));
    realm.scheduler.runFor(Calls.MAX_HOLD_MS + 100);

    call(idempotent(1));
    assertThat(answers).containsExactly(Status.NO_LEADER, Status.NO_LEADER);

    routeTo(1, 1);
    call(idempotent(1));
    assertThat(caller.calls.heldCalls()).isOne();
  }

  @Test
  void aBatchThatARetryHarmsIsHeldForTenSecondsThoughOthersAreRefused() {
    call(idempotent(1));
    realm.scheduler.runFor(Calls.MAX_HOLD_MS + 100);
    answers.clear();

    call(idempotent(1).clearProducerId());
    caller.calls.call(
        PARTITION,
        request(idempotent(1)).toBuilder().setRetryHarms(true).build(),
        reply -> answers.add(reply.getStatus()));
    realm.scheduler.runFor(NodeDirectory.STALL_MS - 1);
    assertThat(answers).isEmpty();

    realm.scheduler.runFor(100);
    call(idempotent(2).clearProducerId());
    assertThat(answers).containsExactly(Status.NO_LEADER, Status.NO_LEADER, Status.NO_LEADER);
  }

  @Test
  void writesAreHeldOnlyUpToAnEighthOfTheHeap() {
    var payload = ByteString.copyFrom(new byte[32 << 20]);
    for (int sequence = 0; sequence < 5; sequence++) {
      call(idempotent(sequence).setPayload(payload));
    }

    assertThat(answers).containsExactly(Status.OVERLOADED);
  }

  @Test
  void whenTheLeaderIsLostOnlyWhatCanDoNoHarmIsSentAgainAndInOrder() {
    routeTo(2, 1);
    call(idempotent(1));
    call(idempotent(2).clearProducerId());
    call(idempotent(3));
    realm.stop(2);
    realm.settle();
    call(idempotent(4));
    routeTo(3, 2);
    realm.scheduler.runFor(10);
    assertThat(sequencesAt(three)).as("without a wait").containsExactly(1, 3, 4);
    realm.scheduler.runFor(NodeDirectory.STALL_MS + 1_000);

    assertThat(answers).containsExactly(Status.OUTCOME_UNKNOWN);
    assertThat(sequencesAt(three)).containsExactly(1, 3, 4);
  }

  @Test
  void callsToAStarvedLeaderFollowThePartitionThoughItsLinkStaysUp() {
    routeTo(2, 1);
    call(idempotent(1));
    call(idempotent(2));
    call(idempotent(3).clearProducerId());
    changeNodeState(two, nodeState -> nodeState.setLagMs(100));
    for (TestNode accuser : List.of(caller, three)) {
      changeNodeState(accuser, nodeState -> nodeState.addSuspects(Suspect.newBuilder().setNode(2)));
    }
    realm.scheduler.runFor(10);

    routeTo(3, 2);
    realm.scheduler.runFor(10);

    assertThat(caller.host.directory().isUp(2)).isTrue();
    assertThat(sequencesAt(three)).containsExactly(1, 2);
    assertThat(answers).as("but a plain batch waits for its answer").isEmpty();
  }

  @Test
  void aPlainBatchWaitsForThoseThatWentToAnEarlierTermOfTheSameLeader() {
    routeTo(2, 1);
    call(idempotent(1).clearProducerId());
    call(idempotent(2).clearProducerId());
    RouteTable routes = caller.host.routes();
    routes.offer(routes.get(PARTITION).toBuilder().setVersion(3).setLeaderEpoch(2).build());
    call(idempotent(3).clearProducerId());
    realm.scheduler.runFor(10);
    assertThat(sequencesAt(two)).containsExactly(1, 2);

    answerAll(two, Status.OK);
    assertThat(sequencesAt(two)).containsExactly(1, 2, 3);
  }

  @Test
  void aCallThatMayHaveRunIsNeverSaidToHaveHadNoEffect() {
    routeTo(2, 1);
    call(idempotent(1));
    realm.stop(2);
    realm.scheduler.runFor(5_000);

    assertThat(answers).containsExactly(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void aCallWaitsForARouteAsLateAsItsSendersSoThatItCannotCircle() {
    routeTo(2, 1);
    Call.Builder call =
        Call.newBuilder().setRouteVersion(2).setHoldMs(1_000).setRequest(request(idempotent(1)));
    caller.calls.onCall(two.host.self(), PARTITION, call.build());
    realm.scheduler.runFor(400);
    routeTo(3, 2);
    realm.scheduler.runFor(10);

    assertThat(two.received).isEmpty();
    assertThat(three.received)
        .singleElement()
        .extracting(message -> message.getCall().getHoldMs())
        .isEqualTo(600);
  }

  @Test
  void anOldLeaderHoldsFromItsSealAndThenForwardsInOrder() {
    Leadership term = leadAlone();
    Seal.Builder seal = Seal.newBuilder().setNext(Samples.leg(2, Samples.CLUSTER, List.of(2)));
    call(idempotent(1));
    term.propose(Entry.newBuilder().setSeal(seal), _ -> {});
    call(idempotent(2));
    call(idempotent(3));
    realm.scheduler.runFor(10);

    assertThat(answers).containsExactly(Status.OK);
    assertThat(sequencesAt(two)).containsExactly(2, 3);
  }

  @Test
  void aDeletedPartitionAnswersThoseWhoWait() {
    call(idempotent(1));
    caller
        .host
        .routes()
        .offer(Route.newBuilder().setPartition(PARTITION.packed()).setDeleted(true).build());
    realm.scheduler.runFor(0);

    assertThat(answers).containsExactly(Status.NOT_FOUND);
  }

  /** Makes the caller the only member of the partition, with a service that agrees to anything. */
  private Leadership leadAlone() {
    Leg leg = Leg.newBuilder().setNumber(1).addMembers(caller.host.self()).build();
    Snapshot empty =
        Snapshot.newBuilder()
            .setRoute(Routes.first(PARTITION, leg))
            .setControl(ControlState.getDefaultInstance())
            .build();
    Replica replica =
        new Replicas(
                caller.host,
                RelaySettings.DEFAULT,
                LinkResets.REPLICAS_PER_TURN,
                new ReplicaListener() {})
            .create(empty);
    Leadership term = requireNonNull(requireNonNull(replica).leadership());
    caller.calls.serve(PARTITION, term, (_, done) -> done.accept(Replies.OK));
    return term;
  }

  private static void changeNodeState(TestNode node, UnaryOperator<NodeState.Builder> change) {
    node.host.directory().setNodeState(change.apply(node.host.directory().nodeState().toBuilder()));
    node.host.peers().announceNodeState();
  }

  private void routeTo(int leader, long version) {
    caller
        .host
        .routes()
        .offer(
            Route.newBuilder()
                .setPartition(PARTITION.packed())
                .setLeader(leader)
                .setVersion(version)
                .build());
  }

  private void call(Records.Builder records) {
    caller.calls.call(PARTITION, request(records), reply -> answers.add(reply.getStatus()));
  }

  private void answerAll(TestNode leader, Status status) {
    for (PeerMessage message : leader.received) {
      Answer.Builder answer =
          Answer.newBuilder()
              .setId(message.getCall().getId())
              .setNumber(message.getCall().getNumber())
              .setReply(Replies.of(status));
      leader.host.peers().send(1, PeerMessage.newBuilder().setAnswer(answer).build());
    }
    realm.scheduler.runFor(10);
  }

  private static Records.Builder idempotent(int sequence) {
    return Samples.records("", 1).setProducerId(7).setFirstSequence(sequence);
  }

  private static Request request(Records.Builder records) {
    return Requests.write(Entry.newBuilder().setRecords(records));
  }

  private static List<Integer> sequencesAt(TestNode node) {
    return node.received.stream()
        .filter(PeerMessage::hasCall)
        .map(message -> message.getCall().getRequest().getWrite().getRecords().getFirstSequence())
        .toList();
  }
}
