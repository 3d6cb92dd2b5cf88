package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster renews its leases without the catalog, but never without a revocation. */
class LeaseStoriesTest extends OperatorStories {
  private static final Acl GRANT =
      Acl.newBuilder().setPrincipal("User:ann").setHost("*").setName("orders").build();
  private static final Acl DENIAL = GRANT.toBuilder().setDeny(true).build();

  @Test
  void aClusterThatIsCutFromTheCatalogKeepsItsLease() {
    start(3, 3);
    moveOurTopic();
    assertThat(add(DENIAL).getStatus()).isEqualTo(Status.OK);

    cutTheClustersApart();

    assertThat(realm.machines()).allMatch(this::renews);
  }

  @Test
  void aRevocationIsAcknowledgedOnlyOnceItBindsEveryCluster() {
    start(3, 3);
    Wires.Mend cut = cutTheClustersApart();

    assertThat(add(GRANT).getStatus()).isEqualTo(Status.OK);
    for (int tries = 0; tries < 2; tries++) {
      Reply reply = add(DENIAL);
      assertThat(reply.getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
      assertThat(reply.getReason()).contains("does not bind cluster " + NEW);
    }
    assertThat(realm.cluster(OLD)).allMatch(LeaseStoriesTest::denies);

    cut.mend();
    assertThat(add(DENIAL).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void aDenialThatWasAddedInACutIsBoundByTheFirstListingAfterIt() {
    start(3, 3);
    Wires.Mend cut = cutTheClustersApart();
    add(DENIAL);
    assertThat(realm.cluster(OLD)).noneMatch(this::listsDenials);

    cut.mend();
    scenario.runFor(5_000);
    assertThat(listsDenials(realm.cluster(OLD).getLast())).isTrue();

    scenario.runFor(1_000);
    cutTheClustersApart();
    assertThat(realm.cluster(OLD)).allMatch(this::listsDenials);
  }

  @Test
  void oneThatWasAcknowledgedIsListedInALaterCutAfterRestartsToo() {
    start(3, 3);
    assertThat(add(DENIAL).getStatus()).isEqualTo(Status.OK);
    scenario.runFor(1_000);
    cutTheClustersApart();
    assertThat(add(GRANT).getStatus()).isEqualTo(Status.OK);

    realm.cluster(OLD).forEach(Machine::kill);
    realm.cluster(OLD).forEach(Machine::start);
    scenario.runFor(10_000);

    assertThat(realm.cluster(OLD)).allMatch(it -> denies(it) && listsDenials(it));
  }

  @Test
  void aNodeThatMissedARevocationRenewsOnlyOnceItsClusterHasToldIt() {
    start(3, 3);
    moveOurTopic();
    scenario.runFor(1_000);
    Machine absent = realm.cluster(NEW).getLast();
    absent.kill();
    assertThat(add(DENIAL).getStatus()).isEqualTo(Status.OK);
    scenario.runFor(1_000);
    cutTheClustersApart();
    Wires.Mend silence =
        wires.drop(
            (_, to, message) ->
                to == absent.id() && message.getPartition() == PartitionId.CATALOG.packed());
    absent.start();
    scenario.runUntil("it serves", () -> absent.process().isServing());

    assertThat(renews(absent)).isFalse();

    silence.mend();
    scenario.runUntil("it renews", () -> renews(absent));
    assertThat(denies(absent)).isTrue();
  }

  @Test
  void aClusterThatCouldBeRetiredMeanwhileRenewsNothing() {
    start(3, 3);
    scenario.startMove(OLD, NEW);
    scenario.runFor(30_000);

    cutTheClustersApart();

    assertThat(realm.cluster(OLD)).noneMatch(this::renews);
  }

  @Test
  void aClusterThatWasRetiredDuringTheCutRenewsNothing() {
    start(3, 3);
    cutTheClustersApart();

    assertThat(start(new MoveRequest(NEW, OLD, List.of(), 0, 0)).getReason()).isEmpty();
    scenario.runFor(5_000);
    assertThat(retire(NEW).getReason()).isEmpty();
    assertThat(add(DENIAL).getStatus()).isEqualTo(Status.OK);

    assertThat(realm.cluster(NEW)).isNotEmpty().noneMatch(this::renews);
  }

  @Test
  void aPartitionThatAnswersFromAnotherClusterIsNoProofThatThisOneIsInUse() {
    start(3, 3);
    moveOurTopic();
    Machine uninformed =
        realm.cluster(NEW).stream()
            .filter(it -> it != leader() && it != scenario.leader(PartitionId.control(NEW)))
            .findFirst()
            .orElseThrow();
    // Dropping the news would also lose the answers that share its envelopes.
    wires.alter(
        (_, to, message) ->
            to == uninformed.id()
                && (message.hasRoute()
                    || (message.hasAppend()
                        && message.getPartition() != PartitionId.control(NEW).packed())),
        message -> message.toBuilder().clearKind().build());
    wires.cut(List.of(uninformed), realm.cluster(OLD));
    assertThat(start(new MoveRequest(NEW, OLD, List.of(), 0, 0)).getReason()).isEmpty();
    scenario.runFor(20_000);
    assertThat(isOn(OLD)).isTrue();

    // Each try asks one partition at random.
    List<Reply> replies = new ArrayList<>();
    Incarnation node = requireNonNull(uninformed.process());
    for (int tries = 0; tries < 20; tries++) {
      node.run(() -> node.broker().confirmRevocations(replies::add));
    }
    scenario.runFor(30_000);
    assertThat(replies).hasSize(20).extracting(Reply::getStatus).containsOnly(Status.NOT_YET);
  }

  @Test
  void aUserThatIsBlockedOnTheCutOffSideIsKnownToEveryNodeThatRenewsThere() {
    start(3, 3);
    moveOurTopic();
    addUser("ann");
    addUser("bob");
    Machine absent = realm.cluster(NEW).getLast();
    Wires.Mend cut = cutTheClustersApart();
    absent.kill();
    scenario.runFor(2_000);

    assertThat(block(realm.cluster(OLD).getFirst(), "ann", true).getReason())
        .contains("ask a node");
    assertThat(block(realm.cluster(NEW).getFirst(), "anne", true).getReason()).contains("no user");
    assertThat(block(realm.cluster(NEW).getFirst(), "ann", true).getStatus()).isEqualTo(Status.OK);
    absent.start();
    scenario.runUntil("it serves", () -> absent.process().isServing());

    for (Machine machine : realm.cluster(NEW)) {
      scenario.runUntil("it renews", () -> renews(machine));
      assertThat(blocks(machine, "ann")).isTrue();
      assertThat(blocks(machine, "bob")).isFalse();
    }
    cut.mend();
    scenario.runFor(5_000);
    assertThat(realm.cluster(NEW)).allMatch(it -> blocks(it, "ann"));
    assertThat(block(absent, "ann", false).getStatus()).isEqualTo(Status.OK);
    scenario.runFor(1_000);
    assertThat(realm.machines()).noneMatch(it -> blocks(it, "ann"));
  }

  @Test
  void neitherAMoveNorARetirementLeavesABlockBehind() {
    start(3, 3);
    addUser("ann");
    addUser("bob");
    var everything = new MoveRequest(OLD, NEW, List.of(), 0, 0);
    setBlock(OLD, "ann", true);

    assertThat(start(everything).getReason()).contains("baton user block ann --cluster " + NEW);
    setBlock(NEW, "ann", true);
    finish(start(everything));

    setBlock(OLD, "bob", true);
    assertThat(retire(OLD).getReason()).contains("baton user block bob --cluster " + NEW);
    setBlock(OLD, "bob", false);
    Incarnation staying = requireNonNull(realm.cluster(NEW).getFirst().process());
    List<Reply> replies = new ArrayList<>();
    staying.run(() -> staying.operator().retire(OLD, List.of(), replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    assertThat(replies.getFirst().getStatus()).isEqualTo(Status.OK);
  }

  /** The catalog is on the old cluster. */
  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void aBlockOutlastsTheClusterThatIsAbandoned(String lost) {
    start(3, 3);
    List.of("ann", "bob").forEach(this::addUser);
    setBlock(lost, "ann", true);
    setBlock(lost, "bob", true);
    setBlock(lost, "bob", false);
    String heir = lost.equals(OLD) ? NEW : OLD;
    assertThat(realm.cluster(heir)).noneMatch(it -> blocks(it, "ann"));

    abandon(lost, heir);

    assertThat(realm.cluster(heir)).allMatch(it -> blocks(it, "ann") && !blocks(it, "bob"));
    setBlock(heir, "ann", false);
    scenario.runFor(1_000);
    assertThat(realm.cluster(heir)).noneMatch(it -> blocks(it, "ann"));
  }

  @Test
  void soDoesOneFromACutThatHasEnded() {
    start(3, 3);
    moveOurTopic();
    addUser("ann");
    Wires.Mend cut = cutTheClustersApart();
    setBlock(NEW, "ann", true);
    scenario.runFor(30_000);
    cut.mend();
    scenario.runFor(5_000);

    abandon(NEW, OLD);

    assertThat(realm.cluster(OLD)).allMatch(it -> blocks(it, "ann"));
  }

  @Test
  void aBlockOutlastsARecoveryFromAnOlderCopyOfControl() {
    start(3, 3);
    List.of("ann", "bob").forEach(this::addUser);
    Machine stale = realm.cluster(NEW).getLast();
    stale.powerOff();
    scenario.runFor(3_000);
    setBlock(NEW, "ann", true);
    realm.cluster(NEW).subList(0, 2).forEach(Machine::wipe);
    realm.heal();
    scenario.runFor(3_000);

    scenario.recoverLostDisks();
    assertThat(realm.cluster(NEW)).allMatch(it -> blocks(it, "ann"));

    setBlock(NEW, "bob", true);
    scenario.runFor(1_000);
    assertThat(realm.cluster(NEW)).allMatch(it -> blocks(it, "ann") && blocks(it, "bob"));
  }

  private void abandon(String lost, String heir) {
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    realm.retired(lost);
    Incarnation via = requireNonNull(realm.cluster(heir).getFirst().process());
    var rounds = new ArrayList<Losses>();
    for (int ms = 0; rounds.stream().noneMatch(Losses::abandoned); ms += 500) {
      assertThat(ms).as("simulated ms, with %s", rounds).isLessThan(30_000);
      via.run(() -> via.operator().abandon(scenario.abandonment(lost, true), rounds::add, _ -> {}));
      scenario.runFor(500);
    }
  }

  @Test
  void theBlockOfARemovedUserIsGivenARemedyThatWorks() {
    start(3, 3);
    addUser("ann");
    setBlock(OLD, "ann", true);
    var removal = AccessChange.newBuilder();
    removal.addUsersBuilder().setName("ann").addRemoveMechanisms(1);
    changeAccess(removal);
    var everything = new MoveRequest(OLD, NEW, List.of(), 0, 0);

    assertThat(start(everything).getReason())
        .contains("baton user unblock ann --cluster " + OLD)
        .doesNotContain("baton user block");
    setBlock(OLD, "ann", false);
    finish(start(everything));
  }

  private void setBlock(String cluster, String user, boolean blocked) {
    Reply reply = block(realm.cluster(cluster).getFirst(), cluster, user, blocked);
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
  }

  private void addUser(String name) {
    var change = AccessChange.newBuilder();
    change.addUsersBuilder().setName(name).addSetCredentialsBuilder().setMechanism(1);
    changeAccess(change);
  }

  private void changeAccess(AccessChange.Builder change) {
    Machine via = realm.cluster(OLD).getFirst();
    assertThat(ask(via, (broker, done) -> broker.changeAccess(change.build(), done)).getStatus())
        .isEqualTo(Status.OK);
  }

  private Reply block(Machine via, String user, boolean blocked) {
    return block(via, NEW, user, blocked);
  }

  private Reply block(Machine via, String cluster, String user, boolean blocked) {
    return ask(
        via,
        (_, done) ->
            requireNonNull(via.process()).maintenance().blockUser(cluster, user, blocked, done));
  }

  private static boolean blocks(Machine machine, String user) {
    return requireNonNull(machine.process()).broker().catalog().access().isBlocked(user);
  }

  private void moveOurTopic() {
    finish(start(new MoveRequest(OLD, NEW, List.of("orders"), 0, 0)));
  }

  private Wires.Mend cutTheClustersApart() {
    Wires.Mend cut = wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    scenario.runFor(10_000);
    return cut;
  }

  private Reply add(Acl acl) {
    var change = AccessChange.newBuilder().addAddAcls(acl).build();
    return ask(realm.cluster(OLD).getFirst(), (broker, done) -> broker.changeAccess(change, done));
  }

  private boolean renews(Machine machine) {
    return Replies.isOk(ask(machine, Broker::confirmRevocations));
  }

  private boolean listsDenials(Machine machine) {
    return Replies.isOk(ask(machine, Broker::bindDenials));
  }

  private static boolean denies(Machine machine) {
    return requireNonNull(machine.process()).broker().catalog().access().acls().contains(DENIAL);
  }

  private Reply ask(Machine via, BiConsumer<Broker, Consumer<Reply>> call) {
    List<Reply> replies = new ArrayList<>();
    Incarnation node = requireNonNull(via.process());
    node.run(() -> call.accept(node.broker(), replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
