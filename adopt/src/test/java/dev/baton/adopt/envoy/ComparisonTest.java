package dev.baton.adopt.envoy;

import static dev.baton.core.proto.Upstream.Phase.ADOPTED;
import static dev.baton.core.proto.Upstream.Phase.BROKEN;
import static dev.baton.core.proto.Upstream.Phase.PROVED;
import static dev.baton.core.proto.Upstream.Phase.RETURNED;
import static dev.baton.core.proto.Upstream.Phase.SHADOWING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.envoy.TopicCut.Stage;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Kafka's brokers are 0 to 3, and Baton's nodes 11 to 14. */
class ComparisonTest {
  private static final List<Integer> K = List.of(0, 1, 2);
  private static final List<Integer> B = List.of(12, 11, 13);
  private static final List<Integer> BOTH = List.of(12, 11, 13, 0, 1, 2);
  private static final List<Integer> ALL = List.of(0, 1, 2, 3, 11, 12, 13, 14);
  private static final Step REST = new Step.Rest();

  private final Route.Builder route =
      Route.newBuilder().setLeader(12).setLeaderEpoch(5).setLeg(leg(11, 12, 13));
  private final Upstream.Builder upstream = route.getUpstreamBuilder().setCaughtUp(true);
  private final Upstream.Wish.Builder wish = upstream.getWishBuilder().setOnBaton(true);
  private final Set<Integer> unfenced = new TreeSet<>(ALL);
  private int leader;
  private int epoch = 5;
  private List<Integer> replicas = K;
  private List<Integer> isr = K;
  private List<Integer> adding = List.of();
  private List<Integer> removing = List.of();
  private Optional<String> objection = Optional.empty();
  private long joinedMs;
  private long electedMs;

  @Test
  void aCutAddsTheMembersAndThenElectsTheirLeader() {
    assertThat(next()).isEqualTo(new Step.Begin(BOTH));
    joined();
    isr = K;
    assertThat(next()).isEqualTo(REST);
    joined();
    assertThat(next()).isEqualTo(new Step.Elect());
    elected();
    assertThat(next()).isEqualTo(REST);
    adopted();
    assertThat(next()).isEqualTo(REST);
  }

  @Test
  void aTopicBeginsOnlyOnceAllThatTheMoveTakesHaveCaughtUp() {
    Comparison ready = comparison();
    assertThat(due(Stage.BEGIN, ready, true)).hasSize(2);
    upstream.setCaughtUp(false);
    assertThat(due(Stage.BEGIN, ready, false)).isEmpty();
    wish.setOnBaton(false);
    assertThat(due(Stage.BEGIN, ready, true)).isEmpty();
    assertThat(due(Stage.BEGIN, ready, false)).containsExactly(ready);
  }

  @Test
  void aTopicsLeadersAreElectedTogether() {
    Comparison late = comparison();
    joined();
    Comparison ready = comparison();
    assertThat(due(Stage.BEGIN, late, true)).containsExactly(late);
    assertThat(due(Stage.ELECT, late, true)).isEmpty();
    isr = K;
    assertThat(due(Stage.ELECT, ready, true)).isEmpty();
    joined();
    assertThat(due(Stage.ELECT, ready, true)).hasSize(2);
    adopted();
    assertThat(due(Stage.ELECT, ready, true)).containsExactly(ready);
  }

  @Test
  void aTopicIsHandedBackTogetherUnlessThatKeepsWritesClosedForLong() {
    adopted();
    Comparison untold = comparison();
    wish.setOnBaton(false);
    upstream.setPhase(RETURNED);
    Comparison closed = comparison();
    isr = List.of(12, 0, 1, 2);
    assertThat(due(Stage.HAND_BACK, comparison(), true)).hasSize(2);
    assertThat(due(Stage.HAND_BACK, untold, false)).hasSize(1);
    assertThat(due(Stage.HAND_BACK, untold, true)).isEmpty();
    assertThat(due(Stage.HAND_BACK, closed, false)).isEmpty();
    electedMs = TopicCut.MAX_HAND_BACK_WAIT_MS;
    assertThat(due(Stage.HAND_BACK, closed, false)).hasSize(1);
  }

  @Test
  void aCancelledCutWouldGoBackToTheSameLeader() {
    leader = 2;
    assertThat(next()).isEqualTo(new Step.Begin(List.of(12, 11, 13, 2, 0, 1)));
  }

  @Test
  void aCutBeginsAgainIfKafkasLeaderHasChangedMeanwhile() {
    joined();
    leader = 1;
    assertThat(next()).isInstanceOf(Step.Cancel.class);
  }

  @Test
  void aNewPartitionOnBatonAloneGetsReplicasOnKafkaAfterAnElectionToo() {
    replicas = B;
    isr = B;
    leader = 11;
    assertThat(next()).isEqualTo(new Step.Reassign(K));
  }

  @Test
  void noCutBeginsUnlessItIsWishedAndCaughtUp() {
    upstream.setCaughtUp(false);
    assertThat(next()).isEqualTo(REST);
    upstream.setCaughtUp(true);
    wish.setOnBaton(false);
    assertThat(next()).isEqualTo(REST);
  }

  @Test
  void noCutBeginsWithoutAFullIsr() {
    isr = List.of(0, 1);
    assertThat(next()).isEqualTo(new Step.Wait("some of its replicas on Kafka are not in sync"));
  }

  @Test
  void noCutBeginsDuringAnOperatorsReassignment() {
    replicas = isr = List.of(0, 1, 3, 2);
    removing = List.of(2);
    assertThat(next()).isEqualTo(new Step.Wait("Kafka is reassigning it"));
  }

  @Test
  void noCutBeginsThatCouldNotBeLocked() {
    unfenced.remove(13);
    assertThat(next()).isInstanceOf(Step.Wait.class);
  }

  @Test
  void anObjectionStopsACutUpToItsElection() {
    objection = Optional.of("unclean elections");
    assertThat(next()).isEqualTo(new Step.Wait("unclean elections"));
    joined();
    assertThat(next()).isEqualTo(new Step.Cancel("unclean elections"));
  }

  @Test
  void theElectionWaitsUntilKafkasLeaderIsLogged() {
    joined();
    leader = 1;
    replicas = List.of(12, 11, 13, 1, 0, 2);
    epoch++;
    assertThat(next()).isEqualTo(REST);
  }

  @Test
  void aCutIsCancelledWhenAReplicaOfKafkaFallsBehind() {
    joined();
    isr = List.of(0, 1, 12);
    assertThat(next()).isInstanceOf(Step.Cancel.class);
  }

  @Test
  void aCutIsCancelledWhenBatonFailsOver() {
    joined();
    route.setLeader(11);
    assertThat(next()).isInstanceOf(Step.Cancel.class);
  }

  @Test
  void aCutIsCancelledByAPause() {
    joined();
    wish.setOnBaton(false);
    assertThat(next()).isInstanceOf(Step.Cancel.class);
  }

  @Test
  void aCutThatStallsIsCancelledAndNotReassigned() {
    joined();
    isr = K;
    joinedMs = Comparison.MAX_JOINED_MS;
    assertThat(next()).isInstanceOf(Step.Cancel.class);
    elected();
    upstream.setPhase(PROVED);
    electedMs = Comparison.MAX_CLOSED_MS - 1;
    assertThat(next()).isEqualTo(REST);
    electedMs++;
    assertThat(next()).isInstanceOf(Step.Cancel.class);
  }

  @Test
  void aLockedCutIsNeverCancelled() {
    elected();
    upstream.setPhase(PROVED);
    isr = B;
    electedMs = 60_000;
    assertThat(next()).isInstanceOf(Step.Wait.class);
  }

  @Test
  void nothingIsDoneOnOlderMetadataThanTheImportersOwn() {
    route.setLeaderEpoch(epoch + 1);
    assertThat(next()).isEqualTo(REST);
  }

  @Test
  void kafkaFollowsAFailover() {
    adopted();
    route.setLeader(13);
    replicas = expectReassignment(13, 11, 12, 0, 1, 2);
    assertThat(next()).isEqualTo(new Step.Elect());
    leader = 13;
    assertThat(next()).isEqualTo(REST);
  }

  @Test
  void kafkaFollowsARepair() {
    adopted();
    route.setLeg(leg(14, 12, 13)).setLeader(14);
    expectReassignment(14, 12, 13, 0, 1, 2);
    replicas = List.of(14, 12, 13, 0, 1, 2, 11);
    adding = List.of(14);
    removing = List.of(11);
    assertThat(next()).isEqualTo(new Step.SetIsr(List.of(12, 11, 13, 14)));
    route.setLeg(leg(11, 12, 13)).setLeader(12);
    assertThat(next()).isInstanceOf(Step.Cancel.class);
  }

  @Test
  void theReleaseDropsKafkasReplicas() {
    adopted();
    wish.setReleased(true);
    replicas = expectReassignment(12, 11, 13);
    route.clearUpstream().setLeaderEpoch(1_006).setLeader(11);
    expectReassignment(11, 12, 13);
  }

  @Test
  void aRouteThatHasLostItsUpstreamDropsNoCopy() {
    adopted();
    route.clearUpstream();
    assertThat(next()).isEqualTo(REST);
  }

  @Test
  void aPartitionGoesBackOnlyOnceTheImporterHasPutKafkaInTheIsr() {
    adopted();
    wish.setOnBaton(false);
    assertThat(next()).isInstanceOf(Step.Wait.class);
    upstream.setPhase(RETURNED);
    assertThat(next()).isInstanceOf(Step.Wait.class);
    isr = List.of(12, 1, 2);
    expectReassignment(1, 2, 0);
    replicas = List.of(1, 2, 0, 11, 12, 13);
    removing = B;
    assertThat(next()).isEqualTo(new Step.Elect());
  }

  @Test
  void aStrayGivesItsSeatToABrokerOfKafka() {
    route.clear();
    leader = 11;
    replicas = isr = List.of(11, 3, 1);
    expectReassignment(3, 1, 0);
  }

  @Test
  void aNewPartitionOnBatonsNodesAloneGoesToKafkaEmpty() {
    route.clear();
    leader = 12;
    epoch = 0;
    replicas = isr = B;
    expectReassignment(0, 1, 2);
    replicas = List.of(0, 1, 2, 11, 12, 13);
    adding = K;
    removing = B;
    assertThat(next()).isEqualTo(new Step.SetIsr(BOTH));
    epoch = 1;
    assertThat(next()).isInstanceOf(Step.Wait.class);
  }

  /** Any route may meet any metadata, as either may be old. */
  @Test
  void noStepCanMakeTwoWritersOrDropKafkasCopies() {
    var random = new Random(1);
    var seen = new HashSet<Class<?>>();
    for (int i = 0; i < 100_000; i++) {
      upstream
          .setPhase(List.of(SHADOWING, PROVED, ADOPTED, RETURNED, BROKEN).get(random.nextInt(5)))
          .setCaughtUp(random.nextBoolean());
      wish.setOnBaton(random.nextBoolean())
          .setReleased(upstream.getPhase() == ADOPTED && random.nextBoolean());
      replicas = random.nextBoolean() ? BOTH : some(ALL, 1, random);
      isr = some(replicas, 1, random);
      adding = random.nextBoolean() ? List.of() : some(replicas, 0, random);
      removing = random.nextBoolean() ? List.of() : some(replicas, 0, random);
      leader = isr.getFirst();
      epoch = 4 + random.nextInt(3);
      electedMs = random.nextInt(3_000);
      Step step = next();
      seen.add(step.getClass());
      boolean isSafe =
          switch (step) {
            case Step.SetIsr(List<Integer> wanted) ->
                ofKafka(wanted).isEmpty() && ofKafka(isr).isEmpty();
            case Step.Reassign(List<Integer> wanted) ->
                wish.getReleased() || wanted.containsAll(ofKafka(replicas));
            case Step.Begin(List<Integer> wanted) ->
                wanted.containsAll(replicas) && isr.containsAll(replicas);
            case Step.Elect _ ->
                upstream.getPhase() != ADOPTED
                    || replicas.getFirst() > 10
                    || !isr.contains(replicas.getFirst());
            case Step.Cancel _ -> !adding.containsAll(isr) || !ofKafka(isr).isEmpty();
            case Step.Rest _, Step.Wait _ -> true;
          };
      assertThat(isSafe).as(() -> step + " for " + comparison()).isTrue();
    }
    assertThat(seen).containsExactlyInAnyOrder(Step.class.getPermittedSubclasses());
  }

  private void joined() {
    replicas = BOTH;
    adding = B;
    isr = List.of(0, 1, 2, 12);
  }

  private void elected() {
    joined();
    leader = 12;
    epoch = 6;
  }

  private void adopted() {
    elected();
    adding = List.of();
    isr = B;
    route.setLeaderEpoch(epoch);
    upstream.setPhase(ADOPTED);
  }

  private List<Integer> expectReassignment(Integer... target) {
    assertThat(next()).isEqualTo(new Step.Reassign(List.of(target)));
    return List.of(target);
  }

  /** Of a topic that has the other partition, and one as the fields now describe it. */
  private List<Comparison> due(Stage stage, Comparison other, boolean isToTake) {
    return TopicCut.due(stage, List.of(other, comparison()).iterator(), _ -> isToTake);
  }

  private Step next() {
    return comparison().next();
  }

  private Comparison comparison() {
    var kafka =
        new KafkaPartition(
            "orders",
            Uuid.ONE_UUID,
            0,
            leader,
            epoch,
            9,
            replicas,
            isr,
            List.of(),
            adding,
            removing);
    return new Comparison(
        route.build(),
        kafka,
        new Brokers(Set.of(11, 12, 13, 14), unfenced),
        3,
        objection,
        joinedMs,
        electedMs);
  }

  private static Leg leg(int... nodes) {
    Leg.Builder leg = Leg.newBuilder();
    IntStream.of(nodes).forEach(node -> leg.addMembers(Member.newBuilder().setNode(node)));
    return leg.build();
  }

  private static List<Integer> ofKafka(List<Integer> ids) {
    return ids.stream().filter(id -> id < 10).toList();
  }

  private static List<Integer> some(List<Integer> ids, int atLeast, Random random) {
    var shuffled = new ArrayList<>(ids);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, random.nextInt(atLeast, ids.size() + 1));
  }
}
