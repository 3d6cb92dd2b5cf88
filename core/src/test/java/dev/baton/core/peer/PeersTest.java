package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeersTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode one = realm.start(1);
  private final TestNode two = realm.start(2);

  @BeforeEach
  void meet() {
    realm.settle();
    one.resets.clear();
    two.resets.clear();
  }

  @Property
  void messagesArriveInOrderAtMostOnceAndAnyLossResetsBothEnds(@ForAll Random random) {
    var stormy = new TestRealm();
    TestNode sender = stormy.start(1);
    TestNode receiver = stormy.start(2);
    stormy.settle();
    sender.resets.clear();
    receiver.resets.clear();
    stormy.setWeather(
        (_, _) ->
            random.nextInt(20) > 0
                ? List.of(1)
                : random.ints(random.nextInt(3), 1, 300).boxed().toList());
    for (int number = 0; number < 20; number++) {
      sender.host.peers().send(2, numbered(number));
      stormy.scheduler.runFor(random.nextInt(30));
    }
    stormy.setWeather(TestRealm.Weather.FAIR);
    stormy.settle();

    assertThat(numbers(receiver)).isSorted().doesNotHaveDuplicates();
    if (numbers(receiver).size() < 20) {
      assertThat(sender.resets).isNotEmpty();
      assertThat(receiver.resets).isNotEmpty();
    }
    assertThat(sender.sees(2) && receiver.sees(1)).isTrue();
  }

  @Test
  void aLossWithNothingAfterItIsFoundByAHeartbeatAndTheResetsEnd() {
    realm.setWeather((from, _) -> from == 1 ? List.of() : List.of(1));
    one.host.peers().send(2, numbered(1));
    realm.scheduler.runFor(0);
    realm.setWeather(TestRealm.Weather.FAIR);
    realm.scheduler.runFor(10_000);

    assertThat(one.resets).containsExactly(2);
    assertThat(two.resets).containsExactly(1);
  }

  @Test
  void aNodeThatIsKnownOnlyByHearsayIsMissed() {
    NodeDirectory directory = one.host.directory();
    directory.markEnlisted(1);
    assertThat(one.host.peers().missesAnyNode()).isFalse();

    one.host.peers().introduce(directory.selfInfo().toBuilder().setId(9).build());

    assertThat(directory.nodes()).noneMatch(it -> it.getId() == 9);
    assertThat(one.host.peers().missesAnyNode()).isTrue();
  }

  @Test
  void duplicatesCauseNoReset() {
    realm.setWeather((_, _) -> List.of(1, 1, 200));
    one.host.peers().send(2, numbered(1));
    realm.settle();

    assertThat(numbers(two)).containsExactly(1L);
    assertThat(two.resets).isEmpty();
  }

  @Test
  void aRestartedNodeGetsNothingThatWasMeantForItsEarlierRun() {
    TestNode restarted = realm.start(2);
    one.host.peers().send(2, numbered(1));
    realm.settle();
    one.host.peers().send(two.host.self(), numbered(2));
    one.host.peers().send(2, numbered(3));
    realm.settle();

    assertThat(numbers(restarted)).containsExactly(3L);
    assertThat(one.resets).contains(2);
    assertThat(one.host.directory().participant(2, Samples.PARTITION))
        .isEqualTo(restarted.host.self());
  }

  @Test
  void aDuplicateThatOutlivesTwoRestartsOfItsSenderIsNotDelivered() {
    realm.setWeather((_, _) -> List.of(1, 2_500));
    two.host.peers().send(1, numbered(1));
    realm.scheduler.runFor(0);
    realm.setWeather(TestRealm.Weather.FAIR);
    for (int restarts = 0; restarts < 2; restarts++) {
      realm.start(2);
      realm.settle();
    }
    realm.settle();

    assertThat(numbers(one)).containsExactly(1L);
  }

  @Test
  void aOneWayCutTakesTheLinkDownAtBothEnds() {
    realm.setWeather((from, _) -> from == 1 ? List.of() : List.of(1));
    realm.settle();
    assertThat(List.of(one.sees(2), two.sees(1))).containsOnly(false);

    realm.setWeather(TestRealm.Weather.FAIR);
    realm.settle();
    assertThat(List.of(one.sees(2), two.sees(1))).containsOnly(true);
  }

  @Test
  void aClosedConnectionIsActedOnAtOnceUnlessItWasAnEarlierRuns() {
    one.host.peers().connectionLost(Samples.member(2));
    assertThat(one.sees(2)).isTrue();

    one.host.peers().connectionLost(two.host.self());
    assertThat(one.sees(2)).isFalse();
    assertThat(one.resets).containsExactly(2);
  }

  @Test
  void aPeerWhoseLargeEnvelopeIsStillArrivingIsNotSilent() {
    realm.setWeather((from, _) -> List.of(from == 2 ? 3_000 : 1));
    for (int ms = 0; ms < 3_000; ms += 100) {
      realm.scheduler.runFor(100);
      one.host.peers().stillReceiving(two.host.self());
    }

    assertThat(one.resets).isEmpty();
    assertThat(two.resets).isEmpty();
  }

  @Test
  void aSecondProcessWithTheIdOfANodeThatIsUpIsIgnored() {
    TestNode twin = realm.start(Samples.node(2, "zone2").setPeerAddress("node9"));
    realm.scheduler.runFor(10_000);

    assertThat(twin.sees(1)).isFalse();
    assertThat(one.resets).isEmpty();
    assertThat(one.host.directory().info(2)).isEqualTo(two.host.directory().selfInfo());

    realm.stop(2);
    realm.scheduler.runFor(2_000);
    assertThat(twin.sees(1)).isTrue();
  }

  /** The second node's seed is the first, which it greets once it takes that to be elsewhere. */
  @Test
  void aNodeThatIsTakenToBeElsewhereCorrectsItsAddress() {
    realm.setWeather((from, to) -> from == 1 || to == 1 ? List.of() : List.of(1));
    two.host.peers().connectionLost(one.host.self());
    var elsewhere = one.host.directory().selfInfo().toBuilder().setPeerAddress("node9").build();
    two.host.peers().introduce(elsewhere);
    realm.setWeather(TestRealm.Weather.FAIR);
    realm.scheduler.runFor(5_000);

    two.host.peers().send(1, numbered(1));
    realm.settle();
    assertThat(numbers(one)).containsExactly(1L);
  }

  @Test
  void nodesThatShareOnlyASeedAreIntroduced() {
    TestNode three = realm.start(3);
    realm.settle();

    assertThat(List.of(two.sees(3), three.sees(2))).containsOnly(true);
  }

  @Test
  void aNewcomerIsAlsoToldOfNodesThatAreDown() {
    realm.stop(2);
    realm.scheduler.runFor(10_000);

    TestNode three = realm.start(3);
    realm.settle();

    assertThat(three.host.directory().info(2)).isNotNull();
  }

  @Test
  void aNodeOfAnotherRealmIsIgnored() {
    one.host.directory().setNodeState(NodeState.newBuilder().setRealmId(7));
    two.host.directory().setNodeState(NodeState.newBuilder().setRealmId(8));
    two.host.peers().send(1, numbered(1));
    realm.settle();

    assertThat(one.received).isEmpty();
    assertThat(one.sees(2)).isFalse();
  }

  @Test
  void aNodeThatWasNeverAdmittedMayComeBackInAnotherCluster() {
    realm.start(Samples.node(3, "zone3").setCluster("mian"));
    realm.settle();
    realm.stop(3);
    realm.scheduler.runFor(10_000);

    realm.start(3);
    realm.settle();

    assertThat(List.of(one.sees(3), two.sees(3))).containsOnly(true);
    assertThat(one.host.directory().nodesOf("mian")).isEmpty();
  }

  @Test
  void onlyANodeThatIsOnRecordIsListedWhileDownAndKeepsItsCluster() {
    realm.start(3);
    realm.settle();
    List.of(1, 2).forEach(one.host.directory()::markEnlisted);
    List.of(2, 3).forEach(realm::stop);
    realm.scheduler.runFor(10_000);
    assertThat(one.host.directory().nodes()).map(NodeInfo::getId).containsExactly(1, 2);

    realm.start(Samples.node(2, "zone2").setCluster("mian"));
    realm.settle();

    assertThat(one.sees(2)).isFalse();
  }

  /** Routes are announced to the nodes that are listed, and are not told again. */
  @Test
  void aNodeThatIsNotYetOnRecordIsListedAsSoonAsItIsUp() {
    one.host.directory().markEnlisted(1);
    TestNode three = realm.start(3);
    NodeDirectory its = three.host.directory();
    its.setNodeState(its.nodeState().toBuilder().setRealmId(7));

    for (int ms = 0; ms < 1_000; ms++) {
      realm.scheduler.runFor(1);
      assertThat(one.host.directory().nodes().contains(its.selfInfo())).isEqualTo(one.sees(3));
    }
    assertThat(one.sees(3)).isTrue();
  }

  private static PeerMessage numbered(long number) {
    return PeerMessage.newBuilder().setLeg(number).build();
  }

  private static List<Long> numbers(TestNode node) {
    return node.received.stream().map(PeerMessage::getLeg).toList();
  }
}
