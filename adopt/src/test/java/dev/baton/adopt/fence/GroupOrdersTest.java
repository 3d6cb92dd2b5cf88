package dev.baton.adopt.fence;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.SourceFences;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.testing.ManualScheduler;
import dev.baton.groups.proto.SourceCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class GroupOrdersTest {
  private final ManualScheduler clock = new ManualScheduler();
  private final Set<String> onKafka = new HashSet<>();
  private final Set<String> stuck = new HashSet<>();
  private final Set<String> held = new HashSet<>();
  private final List<String> asked = new ArrayList<>();
  private final GroupOrders orders = new GroupOrders(new Realm(), clock::nowMs);
  private GroupOrder order = GroupOrder.getDefaultInstance();
  private boolean firstListingIsEmpty;

  @Test
  void allAreTakenOnlyOnceNoGroupIsLeft() {
    IntStream.range(0, 200).forEach(it -> onKafka.add("g" + it));
    stuck.add("g7");

    assertThat(after(() -> orders.takeAll(1))).contains("g7 is stuck");
    assertThat(order.getKind()).isEqualTo(GroupOrder.Kind.ADMIT);

    stuck.clear();
    onKafka.add("late");

    assertThat(after(() -> orders.takeAll(1))).isEmpty();
    assertThat(asked).containsAll(onKafka).containsOnlyOnce("g8");
    assertThat(order.getKind()).isEqualTo(GroupOrder.Kind.ALL_TAKEN);
  }

  @Test
  void aGroupThatOneListingMissesIsTaken() {
    onKafka.add("g");
    firstListingIsEmpty = true;

    assertThat(after(() -> orders.takeAll(1))).isEmpty();

    assertThat(asked).contains("g");
  }

  @Test
  void theReleaseWaitsUntilEveryShardHasSettled() {
    stuck.add("31");
    assertThat(after(() -> orders.takeAll(1))).contains("31 is stuck");
    assertThat(order.getKind()).isEqualTo(GroupOrder.Kind.ADMIT);
  }

  @Test
  void aGroupThatComesAfterTheReleaseIsFoundAndTaken() {
    assertThat(after(() -> orders.takeAll(1))).isEmpty();
    onKafka.add("late");
    assertThat(lateGroup().orElseThrow()).contains("'late'");

    repeat(() -> orders.takeAll(1), 2 * GroupOrders.WATCH_MS);

    assertThat(asked).containsOnlyOnce("late");
    assertThat(lateGroup()).isEmpty();
    stuck.add("31");
    assertThat(lateGroup()).contains("31 is stuck");
  }

  @Test
  void eachGroupOnKafkaIsBackedUpBeforeACutAndThenAgainAndAgain() {
    onKafka.addAll(List.of("a", "b", "taken"));
    held.add("taken");
    stuck.add("b");
    assertThat(after(() -> orders.admit(1))).isEmpty();
    repeat(orders::backUp, 3_000);
    assertThat(orders.backUp().orElseThrow()).contains("b is stuck");
    assertThat(orders.isBackedUp(order.getMoveId())).isFalse();

    stuck.clear();
    repeat(orders::backUp, 1_000);
    assertThat(orders.isBackedUp(order.getMoveId())).isTrue();
    assertThat(asked).containsOnlyOnce("a");
    asked.clear();
    repeat(orders::backUp, GroupOrders.WATCH_MS);

    assertThat(asked).containsExactly("a", "b");
    assertThat(held).containsOnly("taken");
    assertThat(after(() -> orders.admit(2))).isEmpty();
    assertThat(orders.isBackedUp(order.getMoveId())).isFalse();
  }

  @Test
  void groupsAreBackOnlyOnceEveryShardSaysSo() {
    stuck.add("31");
    assertThat(after(() -> orders.handBack(1))).contains("31 is stuck");

    stuck.clear();

    assertThat(after(() -> orders.handBack(1))).isEmpty();
    assertThat(after(() -> orders.admit(1))).isPresent();
    assertThat(after(() -> orders.admit(2))).isEmpty();
    assertThat(after(() -> orders.handBack(1))).isPresent();
    assertThat(order.getKind()).isEqualTo(GroupOrder.Kind.ADMIT);
  }

  private Optional<String> lateGroup() {
    var outcome = new ArrayList<Optional<String>>();
    orders.findLateGroup(outcome::add);
    clock.runFor(100);
    assertThat(outcome).hasSize(1);
    return outcome.getFirst();
  }

  private void repeat(Supplier<Optional<String>> step, long forMs) {
    for (long ms = 0; ms < forMs; ms += 100) {
      var _ = step.get();
      clock.runFor(100);
    }
  }

  private Optional<String> after(Supplier<Optional<String>> step) {
    for (int i = 0; i < 100 && step.get().isPresent(); i++) {
      clock.runFor(100);
    }
    return step.get();
  }

  private final class Realm implements GroupOrders.Sides {
    @Override
    public GroupOrder order() {
      return order;
    }

    @Override
    public void order(GroupOrder next, Consumer<Reply> done) {
      clock.after(
          5,
          () -> {
            order = SourceFences.later(order, next);
            done.accept(Replies.OK);
          });
    }

    @Override
    public void ask(PartitionId shard, SourceCall.Builder call, Consumer<Reply> done) {
      String subject =
          switch (call.getQuestionCase()) {
            case TAKE -> call.getTake();
            case BACK_UP -> call.getBackUp();
            default -> "" + shard.index();
          };
      if (call.hasTake() && !stuck.contains(subject)) {
        held.add(subject);
      }
      asked.add(subject);
      Reply no = Replies.of(Status.OVERLOADED, subject + " is stuck");
      clock.after(5, () -> done.accept(stuck.contains(subject) ? no : Replies.OK));
    }

    @Override
    public boolean keepsBackups() {
      return true;
    }

    @Override
    public CompletableFuture<GroupOrders.Listing> listOnKafka() {
      Set<String> names = firstListingIsEmpty ? Set.of() : Set.copyOf(onKafka);
      firstListingIsEmpty = false;
      return CompletableFuture.completedFuture(new GroupOrders.Listing(names, Set.copyOf(held)));
    }
  }
}
