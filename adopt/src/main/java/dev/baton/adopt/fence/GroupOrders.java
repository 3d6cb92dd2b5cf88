package dev.baton.adopt.fence;

import dev.baton.adopt.fence.ShardQuestions.Question;
import dev.baton.core.api.GroupFence;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.SourceFences;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.GroupOrder.Kind;
import dev.baton.core.proto.Reply;
import dev.baton.groups.proto.SourceCall;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;

/**
 * The envoy's part in moving groups. It puts the order into the catalog, where the shards find it,
 * and asks them until they have carried it out. The rules are numbered as in
 * journal/fencing-a-source.md.
 */
final class GroupOrders implements GroupFence {
  private static final long PAUSE_MS = 500;

  /** Between two looks at all of Kafka's groups. Consumers commit as often, by default. */
  static final long WATCH_MS = 5_000;

  /** Kafka's groups, and those of them that have Baton as their member. */
  record Listing(Set<String> all, Set<String> held) {
    List<String> unheld() {
      return all.stream().filter(it -> !held.contains(it)).sorted().toList();
    }
  }

  /** The realm and Kafka. All answers come on the protocol loop. */
  interface Sides {
    GroupOrder order();

    void order(GroupOrder order, Consumer<Reply> done);

    /** The call gets this node's version of the catalog. */
    void ask(PartitionId shard, SourceCall.Builder call, Consumer<Reply> done);

    /** Whether every shard can back offsets up, and settle. */
    boolean keepsBackups();

    CompletableFuture<Listing> listOnKafka();
  }

  /** Work for one order, which is done in rounds. */
  private final class Poll {
    final GroupOrder order;
    ShardQuestions questions;
    Optional<String> obstacle = Optional.empty();
    int listings;
    boolean hasSucceeded;
    private long pausesUntilMs = Long.MIN_VALUE;

    Poll(GroupOrder order) {
      this.order = order;
      questions = new ShardQuestions(sides, order);
    }

    Poll orFor(GroupOrder wanted) {
      return order.equals(wanted) ? this : new Poll(wanted);
    }

    /** Returns whether a round is due, which the caller must then end. */
    boolean beginsRound() {
      boolean isDue = sides.order().equals(order) && clock.getAsLong() >= pausesUntilMs;
      pausesUntilMs = isDue ? Long.MAX_VALUE : pausesUntilMs;
      return isDue;
    }

    void endRound(Optional<String> outcome) {
      obstacle = outcome;
      hasSucceeded |= outcome.isEmpty();
      pausesUntilMs = clock.getAsLong() + PAUSE_MS;
    }

    /** Asks about each group that Baton does not hold. Once all have answered, it begins anew. */
    void watch(Function<String, Question> question) {
      Consumer<Optional<String>> end =
          outcome -> {
            endRound(outcome);
            if (hasSucceeded) {
              questions = new ShardQuestions(sides, order);
              pausesUntilMs = clock.getAsLong() + WATCH_MS;
            }
          };
      if (beginsRound()) {
        list(it -> questions.ask(it.unheld().stream().map(question).toList(), end), end);
      }
    }

    Optional<String> whyUnfinished() {
      return obstacle.or(() -> Optional.of("the groups are on their way"));
    }
  }

  private final Sides sides;
  private final LongSupplier clock;
  private Poll poll;
  private Poll backups;
  private boolean isOrdering;

  GroupOrders(Sides sides, LongSupplier clock) {
    this.sides = sides;
    this.clock = clock;
    poll = new Poll(GroupOrder.getDefaultInstance());
    backups = new Poll(GroupOrder.getDefaultInstance());
  }

  @Override
  public Optional<String> admit(long moveId) {
    return give(moveId, Kind.ADMIT) && SourceFences.admitsGroups(sides.order())
        ? Optional.empty()
        : Optional.of("groups are not admitted yet");
  }

  @Override
  public Optional<String> backUp() {
    backups = backups.orFor(sides.order());
    if (needsBackups()) {
      backups.watch(Question::backUp); // G11
    }
    return backups.obstacle.map("cannot copy the offsets of groups on Kafka: "::concat);
  }

  @Override
  public boolean isBackedUp(long moveId) {
    return !needsBackups() || (backups.order.getMoveId() >= moveId && backups.hasSucceeded);
  }

  private boolean needsBackups() {
    return sides.keepsBackups() && sides.order().getKind() != Kind.ALL_TAKEN;
  }

  @Override
  public Optional<String> takeAll(long moveId) {
    if (sides.order().equals(orderOf(moveId, Kind.ALL_TAKEN))) {
      poll = poll.orFor(sides.order());
      poll.watch(Question::take); // G12
      return poll.obstacle;
    }
    Optional<String> unadmitted = admit(moveId);
    poll = poll.orFor(orderOf(moveId, Kind.ADMIT));
    Poll current = poll;
    if (current.beginsRound()) {
      list(it -> take(current, it), current::endRound);
    }
    return unadmitted.or(current::whyUnfinished);
  }

  /** One listing can miss a group whose coordinator changes, so a later one must have no news. */
  private void take(Poll current, Listing listing) {
    List<Question> takes = listing.all().stream().map(Question::take).toList();
    if (current.listings++ == 0 || !current.questions.areAnswered(takes)) {
      current.questions.ask(takes, current::endRound);
      return;
    }
    current.questions.ask(
        settlements(),
        outcome -> {
          if (outcome.isEmpty()) {
            var _ = give(current.order.getMoveId(), Kind.ALL_TAKEN);
          }
          current.endRound(outcome);
        });
  }

  /** The group without a name can have no member, so it is never held. */
  @Override
  public void findLateGroup(Consumer<Optional<String>> done) {
    var questions = new ShardQuestions(sides, sides.order());
    list(
        listing ->
            listing.unheld().stream()
                .filter(it -> !it.isEmpty())
                .findFirst()
                .map("group '%s' is in use on Kafka, and Baton has yet to take it"::formatted)
                .ifPresentOrElse(
                    it -> done.accept(Optional.of(it)), () -> questions.ask(settlements(), done)),
        done);
  }

  private List<Question> settlements() {
    return sides.keepsBackups() ? Question.toEachShard(it -> it.setSettle(true)) : List.of();
  }

  private void list(Consumer<Listing> next, Consumer<Optional<String>> failed) {
    var _ =
        sides
            .listOnKafka()
            .whenComplete(
                (listing, failure) -> {
                  if (failure == null) {
                    next.accept(listing);
                  } else {
                    String cause = Errors.maybeUnwrapException(failure).getMessage();
                    failed.accept(Optional.of("cannot list Kafka's groups: " + cause));
                  }
                });
  }

  @Override
  public Optional<String> handBack(long moveId) {
    var _ = give(moveId, Kind.HAND_BACK);
    poll = poll.orFor(orderOf(moveId, Kind.HAND_BACK));
    if (!poll.hasSucceeded && poll.beginsRound()) {
      poll.questions.ask(Question.toEachShard(it -> it), poll::endRound);
    }
    return poll.hasSucceeded && sides.order().equals(poll.order)
        ? Optional.empty()
        : poll.whyUnfinished();
  }

  /** Returns whether the catalog has that order, or one that outranks it. */
  private boolean give(long moveId, Kind kind) {
    GroupOrder present = sides.order();
    GroupOrder wanted = SourceFences.later(present, orderOf(moveId, kind));
    if (!wanted.equals(present) && !isOrdering) {
      isOrdering = true;
      sides.order(wanted, _ -> isOrdering = false);
    }
    return wanted.equals(present);
  }

  private static GroupOrder orderOf(long moveId, Kind kind) {
    return GroupOrder.newBuilder().setMoveId(moveId).setKind(kind).build();
  }
}
