package dev.baton.core.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches without sequence numbers, between an old leader and a new one whose link fails. */
class PlainBatchesTest {
  private static final int WRITER = 77;
  private static final TestRealm.Weather SILENCE = (_, _) -> List.of();

  private final TestRealm realm = new TestRealm();
  private final TestNode old = start(1);
  private final TestNode fresh = start(2);
  private final List<Status> answers = new ArrayList<>();
  private final List<String> taken = new ArrayList<>();
  private final List<Consumer<Reply>> toAnswer = new ArrayList<>();
  private final List<String> released = new ArrayList<>();

  @BeforeEach
  void meet() {
    realm.settle();
    routeTo(2);
  }

  @Test
  void eachIsTakenOnceAndInOrderAcrossASilence() {
    write("answered in the silence");
    write("answered after it");
    takeCalls(fresh);
    realm.setWeather(SILENCE);
    write("lost");
    toAnswer.getFirst().accept(Replies.OK);
    realm.scheduler.runFor(5_000);
    write("held");
    heal();

    takeCalls(fresh);
    toAnswer.subList(1, 3).forEach(it -> it.accept(Replies.OK));
    takeCalls(fresh);

    assertThat(taken)
        .containsExactly("answered in the silence", "answered after it", "lost", "held");
    assertThat(answers).containsExactly(Status.OK, Status.OK, Status.OK);
  }

  @Test
  void andAcrossACutAtAProxyThatClosesItsConnectionsInOrder() {
    write("first");
    takeCalls(fresh);
    realm.setWeather(SILENCE);
    realm.scheduler.runFor(5);
    old.host.peers().connectionLost(fresh.host.self());
    toAnswer.getFirst().accept(Replies.OK);
    realm.scheduler.runFor(5_000);

    heal();
    takeCalls(fresh);

    assertThat(taken).containsExactly("first");
    assertThat(answers).containsExactly(Status.OK);
  }

  @Test
  void aCrashThatANodeOfItsClusterCanBearOutIsNotWaitedOut() {
    start(3);
    realm.settle();
    write("first");

    realm.setWeather((from, to) -> from == 2 || to == 2 ? List.of() : List.of(1));
    realm.scheduler.runFor(5);
    old.host.peers().connectionLost(fresh.host.self());
    realm.scheduler.runFor(700);

    assertThat(answers).containsExactly(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void aCloseIsNoCrashWhileAnotherMemberReachesTheLeader() {
    TestNode witness = start(3);
    realm.settle();
    witness.host.directory().setNeighbours(Set.of(2));
    var route = Route.newBuilder().setPartition(Samples.PARTITION.packed()).setLeader(2);
    route.getLegBuilder().addMembers(fresh.host.self()).addMembers(witness.host.self());
    old.host.routes().offer(route.setVersion(2).build());
    write("first");

    realm.setWeather((from, to) -> from != 3 && to != 3 ? List.of() : List.of(1));
    realm.scheduler.runFor(5);
    old.host.peers().connectionLost(fresh.host.self());
    realm.scheduler.runFor(5_000);

    assertThat(answers).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsACloseOfAllItsConnectionsIfItMayStillRun(boolean runs) {
    closeAllConnectionsOfTheLeaderUnderABatch();
    if (runs) {
      old.host.peers().mayStillRun(fresh.host.self());
    }
    realm.scheduler.runFor(5_000);

    assertThat(answers).hasSize(runs ? 0 : 1);
  }

  @Test
  void noneOvertakesOneThatIsLost() {
    realm.setWeather(SILENCE);
    write("first");
    realm.setWeather(TestRealm.Weather.FAIR);
    write("second");

    takeCalls(fresh);

    assertThat(taken).containsExactly("first", "second");
  }

  @Test
  void noneIsSentAgainToANodeThatHasRestarted() {
    write("first");
    TestNode restarted = start(2);
    realm.settle();

    takeCalls(restarted);

    assertThat(taken).isEmpty();
    assertThat(answers).containsExactly(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void norIsOneAwaitedForEver() {
    realm.setWeather(SILENCE);
    write("first");

    realm.scheduler.runFor(NodeDirectory.STALL_MS + 1_000);

    assertThat(answers).containsExactly(Status.OUTCOME_UNKNOWN);
  }

  /** Its producer would send it again behind later ones. */
  @Test
  void noneIsRefusedWhileItsPartitionIsBrieflyWithoutALeader() {
    realm.setWeather(SILENCE);
    realm.settle();
    write("first");

    realm.scheduler.runFor(4_000);

    assertThat(answers).doesNotContain(Status.NO_LEADER);
  }

  @Test
  void aNewcomerWaitsThroughAStallOfTheOldLeader() {
    realm.setWeather(SILENCE);
    realm.settle();
    awaitOldLeader();
    realm.scheduler.runFor(5_000);
    heal();
    takeCalls(old);
    assertThat(released).isEmpty();

    confirm();

    assertThat(released).hasSize(1);
    assertThat(isRefused(WRITER)).isFalse();
  }

  @Test
  void anOldLeaderThatRunsMayTakeLongerThanAStall() {
    awaitOldLeader();
    realm.scheduler.runFor(2 * NodeDirectory.STALL_MS);
    assertThat(released).isEmpty();

    confirm();

    assertThat(released).hasSize(1);
  }

  @Test
  void andWhileItIsHeardButDoesNotHearThisNode() {
    realm.setWeather((from, _) -> from == 2 ? List.of() : List.of(1));
    realm.settle();
    awaitOldLeader();

    realm.scheduler.runFor(3_000);

    assertThat(fresh.host.directory().isUp(1)).isFalse();
    assertThat(released).isEmpty();
  }

  @Test
  void anOldLeaderThatIsGivenUpIsFencedUntilItConfirms() {
    realm.setWeather(SILENCE);
    awaitOldLeader();
    realm.scheduler.runFor(NodeDirectory.STALL_MS);
    assertThat(released).hasSize(1);
    heal();

    assertThat(isRefused(WRITER)).isTrue();
    assertThat(isRefused(WRITER + 1)).as("another producer's").isFalse();
    confirm();
    assertThat(isRefused(WRITER)).isFalse();
  }

  @Test
  void soIsOneThatAProducerHasLeftAtItsOwnTimeout() {
    realm.setWeather(SILENCE);
    realm.scheduler.runFor(30_000);
    fresh.calls.call(Samples.PARTITION, batch("retry", WRITER), _ -> {});
    heal();

    assertThat(isRefused(WRITER)).isTrue();
  }

  @Test
  void alsoIfItSeesThatProducerAtAnotherAddress() {
    Request.Builder batch = batch("any", WRITER).toBuilder();
    realm.setWeather(SILENCE);
    realm.scheduler.runFor(30_000);
    fresh.calls.call(Samples.PARTITION, batch.setWriterHost(1).build(), _ -> {});
    heal();

    assertThat(isRefused(batch.setWriterHost(2).build())).isTrue();
  }

  @Test
  void butNotForOneThatStartsLongAfterwards() {
    realm.setWeather(SILENCE);
    realm.scheduler.runFor(700_000);
    fresh.calls.call(Samples.PARTITION, batch("new", WRITER), _ -> {});
    heal();

    assertThat(isRefused(WRITER)).isFalse();
  }

  private TestNode start(int id) {
    return realm.start(Samples.node(id, "zone").setMaxFeatureLevel(FeatureLevel.LATEST));
  }

  private void closeAllConnectionsOfTheLeaderUnderABatch() {
    TestNode witness = start(3);
    realm.settle();
    write("first");

    realm.setWeather((from, to) -> from == 2 || to == 2 ? List.of() : List.of(1));
    realm.scheduler.runFor(5);
    old.host.peers().connectionLost(fresh.host.self());
    witness.host.peers().connectionLost(fresh.host.self());
  }

  private void heal() {
    realm.setWeather(TestRealm.Weather.FAIR);
    realm.settle();
  }

  private void routeTo(int leader) {
    var route = Route.newBuilder().setPartition(Samples.PARTITION.packed()).setLeader(leader);
    old.host.routes().offer(route.setVersion(1).build());
  }

  private static Request batch(String text, int writer) {
    return Requests.write(Entry.newBuilder().setRecords(Samples.records(text, 1))).toBuilder()
        .setWriter(writer)
        .build();
  }

  private void write(String text) {
    old.calls.call(Samples.PARTITION, batch(text, WRITER), it -> answers.add(it.getStatus()));
    realm.scheduler.runFor(5);
  }

  private void awaitOldLeader() {
    var question = new AwaitEarlierWrites(1, WRITER);
    fresh.calls.awaitFormerLeader(Samples.PARTITION, question, () -> released.add("batch"));
  }

  private void confirm() {
    takeCalls(old);
    toAnswer.forEach(it -> it.accept(Replies.OK));
    realm.scheduler.runFor(5);
  }

  /** One that is not refused waits for a leader. */
  private boolean isRefused(int writer) {
    return isRefused(batch("late", writer));
  }

  private boolean isRefused(Request late) {
    int held = fresh.calls.heldCalls();
    var call = Call.newBuilder().setRouteVersion(2).setHoldMs(60_000);
    fresh.calls.onCall(old.host.self(), Samples.PARTITION, call.setRequest(late).build());
    return fresh.calls.heldCalls() == held;
  }

  private void takeCalls(TestNode node) {
    realm.scheduler.runFor(20);
    var from = (node.equals(old) ? fresh : old).host.self();
    for (PeerMessage message : node.received) {
      Consumer<Reply> answer =
          message.hasCall() ? node.calls.accept(from, message.getCall()) : null;
      if (answer != null) {
        taken.add(
            message.getCall().getRequest().getWrite().getRecords().getPayload().toStringUtf8());
        toAnswer.add(answer);
      }
    }
    node.received.clear();
    realm.scheduler.runFor(20);
  }
}
