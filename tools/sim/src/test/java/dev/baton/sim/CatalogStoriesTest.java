package dev.baton.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the catalog takes effect once, and never after a later one. */
class CatalogStoriesTest extends Stories {
  private static final String KEY = "segment.ms";

  enum Paused {
    ORIGIN,
    LEADER
  }

  enum Subject {
    CONFIG,
    TOPIC,
    ACL,
    ACL_BY_FILTER,
    DUTY
  }

  private interface Call extends BiConsumer<Incarnation, Consumer<Reply>> {}

  /** A change, a later one that undoes it, and whether a node shows the first. */
  private record Pair(Call first, Call second, BooleanSupplier showsFirst) {}

  /** Round N pauses a node after N events, until a round's change is answered before its pause. */
  @ParameterizedTest
  @CsvSource({
    "ORIGIN,CONFIG",
    "LEADER,CONFIG",
    "ORIGIN,TOPIC",
    "LEADER,TOPIC",
    "ORIGIN,ACL",
    "LEADER,ACL",
    "ORIGIN,ACL_BY_FILTER",
    "LEADER,ACL_BY_FILTER",
    "ORIGIN,DUTY",
    "LEADER,DUTY"
  })
  void aChangeNeverComesBackWhereverAPauseCatchesIt(Paused who, Subject subject) {
    start(4, 0);
    boolean answeredBeforePause = false;
    for (int events = 0; !answeredBeforePause; events++) {
      Machine leader = scenario.leader(PartitionId.CATALOG);
      List<Machine> others = realm.allBut(List.of(leader));
      Machine origin = others.get(0);
      Machine witness = others.get(1);
      Machine paused = who == Paused.ORIGIN ? origin : leader;
      var waiting = new AtomicBoolean(true);
      Pair pair = pair(subject, "round" + events, waiting::get, witness);

      List<Reply> replies = begin(origin, pair.first());
      long pauseAt = realm.timeline().eventCount() + events;
      scenario.runUntil("the step", () -> realm.timeline().eventCount() >= pauseAt);
      answeredBeforePause = !replies.isEmpty();
      paused.pause();
      scenario.runFor(4_000);
      waiting.set(false);
      insist(witness, pair.second());
      paused.resume();
      scenario.runFor(4_000);

      insist(witness, CatalogStoriesTest::confirm);
      assertThat(pair.showsFirst().getAsBoolean()).as("after %d events", events).isFalse();
      if (who == Paused.LEADER) {
        assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.OK);
      }
    }
  }

  @Test
  void changesOfOneSubjectFromEveryNodeAtOnceAllSucceed() {
    start(4, 0);

    List<List<Reply>> replies =
        IntStream.range(0, 40)
            .mapToObj(i -> begin(realm.machines().get(i % 4), configure("" + i, Sender.SELF)))
            .toList();
    scenario.runUntil("all are answered", () -> replies.stream().noneMatch(List::isEmpty));

    assertThat(replies).allMatch(it -> Replies.isOk(it.getFirst()));
  }

  /** As when every instance of an application sees to its topic as it starts. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCrowdThatAsksForTheSameChangeIsAnsweredTogether(boolean creation) {
    start(4, 0);
    Call call =
        creation
            ? (node, done) -> node.broker().topics().create("new", 1, 3, Map.of(), done)
            : configure("1", Sender.SELF);
    insist(realm.machines().getFirst(), configure("2", Sender.SELF));

    List<List<Reply>> replies =
        IntStream.range(0, 1_200).mapToObj(i -> begin(realm.machines().get(i % 4), call)).toList();
    scenario.runUntil("all are answered", () -> replies.stream().noneMatch(List::isEmpty));

    assertThat(replies)
        .extracting(it -> it.getFirst().getStatus())
        .containsOnly(
            creation ? new Status[] {Status.OK, Status.ALREADY_EXISTS} : new Status[] {Status.OK});
  }

  /** The admin port does it on its own thread, and so at any instant of the node's work. */
  @Test
  void bindingChangesToASenderLeavesTheNodeUntouched() {
    start(4, 0);
    Machine via = realm.machines().getFirst();
    Incarnation node = requireNonNull(via.process());
    List<Object> bound = new ArrayList<>();
    node.run(
        () -> {
          var _ =
              node.broker()
                  .watchRoutes(
                      _ -> {
                        bound.add(node.operator().onBehalfOf(Sender.SELF));
                        bound.add(node.maintenance().onBehalfOf(Sender.SELF));
                      });
        });

    insist(via, (it, done) -> it.maintenance().drain(List.of(via.id()), done));
    scenario.runFor(2_000);

    assertThat(bound).isNotEmpty();
    assertThat(node.isAlive()).isTrue();
  }

  @Test
  void aFullCatalogRefusesOnlyGrowth() {
    start(Layout.of(3, 0), 1, it -> it.limitHeap(128 << 20));
    Machine via = realm.machines().getFirst();
    List<Acl> added = new ArrayList<>();
    Reply reply = Replies.OK;
    while (Replies.isOk(reply) && added.size() < 12) {
      added.add(acl("User:" + added.size()).toBuilder().setName("n".repeat(1_000_000)).build());
      reply = ask(via, access(AccessChange.newBuilder().addAddAcls(added.getLast()), Sender.SELF));
    }

    assertThat(reply.getReason()).contains("8 MiB");
    assertThat(added).hasSize(9);
    insist(via, configure("1", Sender.SELF));
    insist(via, access(AccessChange.newBuilder().addRemoveAcls(added.getFirst()), Sender.SELF));
    insist(via, access(AccessChange.newBuilder().addAddAcls(added.getLast()), Sender.SELF));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatIsCutFromTheLeaderStillConfirmsAndChangesTheCatalog(boolean member) {
    start(6, 0);
    Machine leader = scenario.leader(PartitionId.CATALOG);
    List<Integer> members = Routes.nodes(scenario.route(PartitionId.CATALOG).getLeg());
    Machine cut =
        realm.allBut(List.of(leader)).stream()
            .filter(machine -> members.contains(machine.id()) == member)
            .findFirst()
            .orElseThrow();
    wires.cut(List.of(leader), List.of(cut));
    scenario.runFor(10_000);
    insist(leader, configure("1", Sender.SELF));

    assertThat(ask(cut, CatalogStoriesTest::confirm).getStatus()).isEqualTo(Status.OK);
    assertThat(orders(cut.process()).getConfigsMap()).containsEntry(KEY, "1");
    assertThat(ask(cut, configure("2", Sender.SELF)).getStatus()).isEqualTo(Status.OK);

    cut.kill();
    cut.start();
    scenario.runUntil("it serves again", () -> cut.process().isServing());
  }

  private Pair pair(Subject subject, String name, Sender sender, Machine witness) {
    Broker seen = witness.process().broker();
    Acl acl = acl("User:" + name);
    return switch (subject) {
      case CONFIG ->
          new Pair(
              configure("1", sender),
              configure("2", Sender.SELF),
              () -> orders(witness.process()).getConfigsMap().get(KEY).equals("1"));
      case TOPIC -> {
        Call delete =
            (node, done) -> {
              Topic topic = node.broker().catalog().topic(name);
              if (topic == null) {
                done.accept(Replies.OK);
              } else {
                node.broker().topics().delete(topic, done);
              }
            };
        yield new Pair(
            (node, done) ->
                node.broker().topics().onBehalfOf(sender).create(name, 1, 3, Map.of(), done),
            (node, done) ->
                node.broker().topics().create(name, 1, 3, Map.of(), _ -> delete.accept(node, done)),
            () -> seen.catalog().topic(name) != null);
      }
      case ACL, ACL_BY_FILTER ->
          new Pair(
              access(AccessChange.newBuilder().addAddAcls(acl), sender),
              (node, done) -> {
                var removal = AccessChange.newBuilder();
                if (subject == Subject.ACL
                    || node.broker().catalog().access().acls().contains(acl)) {
                  removal.addRemoveAcls(acl);
                } else {
                  removal.addSweptPrincipals("");
                }
                access(removal, Sender.SELF).accept(node, done);
              },
              () -> seen.catalog().access().acls().contains(acl));
      case DUTY -> {
        List<Integer> nodes = List.of(witness.id());
        yield new Pair(
            (node, done) -> node.maintenance().onBehalfOf(sender).drain(nodes, done),
            (node, done) -> node.maintenance().undrain(nodes, done),
            seen::isDraining);
      }
    };
  }

  private static Acl acl(String principal) {
    return Acl.newBuilder().setPrincipal(principal).setHost("*").setName("orders").build();
  }

  private static Call access(AccessChange.Builder change, Sender sender) {
    return (node, done) -> node.broker().changeAccess(change.build(), sender, done);
  }

  private static Call configure(String value, Sender sender) {
    return (node, done) ->
        node.broker()
            .topics()
            .onBehalfOf(sender)
            .configure(orders(node), Map.of(KEY, value), List.of(), done);
  }

  private static void confirm(Incarnation node, Consumer<Reply> done) {
    node.broker().topics().confirm(done);
  }

  private static Topic orders(Incarnation node) {
    return requireNonNull(node.broker().catalog().topic("orders"));
  }

  private static List<Reply> begin(Machine via, Call call) {
    List<Reply> replies = new ArrayList<>();
    Incarnation node = requireNonNull(via.process());
    node.run(() -> call.accept(node, replies::add));
    return replies;
  }

  private Reply ask(Machine via, Call call) {
    List<Reply> replies = begin(via, call);
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies.getFirst();
  }

  private void insist(Machine via, Call call) {
    Reply reply = ask(via, call);
    for (int tries = 1; tries < 5 && !Replies.isOk(reply); tries++) {
      reply = ask(via, call);
    }
    assertThat(reply.getStatus()).isEqualTo(Status.OK);
  }
}
