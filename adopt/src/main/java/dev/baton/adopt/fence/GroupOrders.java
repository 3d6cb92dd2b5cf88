package dev.baton.adopt.fence;

import dev.baton.core.api.GroupFence;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.SourceFences;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.GroupOrder.Kind;
import dev.baton.core.proto.Reply;
import dev.baton.groups.proto.SourceCall;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/**
 * The envoy's part in moving groups. It puts the order into the catalog, where the shards find it,
 * and asks them until they have carried it out.
 */
final class GroupOrders implements GroupFence {
  /** Leaves a node room for the joins that clients wait for. */
  private static final int MAX_CALLS = 48;

  private static final long PAUSE_MS = 500;

  /** The realm and Kafka. All answers come on the protocol loop. */
  interface Sides {
    GroupOrder order();

    void order(GroupOrder order, Consumer<Reply> done);

    /** The call gets this node's version of the catalog. */
    void ask(PartitionId shard, SourceCall.Builder call, Consumer<Reply> done);

    CompletableFuture<Set<String>> listOnKafka();
  }

  private record Question(PartitionId shard, SourceCall.Builder call) {
    String subject() {
      return call.hasTake() ? call.getTake() : shard.toString();
    }
  }

  /** Asks for one order, in rounds, and does not repeat what has been answered. */
  private final class Poll {
    final GroupOrder order;
    final Set<String> answered = new HashSet<>();
    final Queue<Question> unasked = new ArrayDeque<>();
    String obstacle = "the groups are on their way";
    int calls;
    int listings;
    boolean isListing;
    long pausesUntilMs = Long.MIN_VALUE;

    Poll(GroupOrder order) {
      this.order = order;
    }

    boolean isIdle() {
      return calls == 0 && !isListing && clock.getAsLong() >= pausesUntilMs;
    }

    void ask(List<Question> all) {
      all.stream().filter(it -> !answered.contains(it.subject())).forEach(unasked::add);
      askMore();
    }

    private void askMore() {
      while (calls < MAX_CALLS && !unasked.isEmpty() && sides.order().equals(order)) {
        Question question = unasked.remove();
        calls++;
        sides.ask(question.shard(), question.call(), reply -> hear(question, reply));
      }
      pausesUntilMs = clock.getAsLong() + PAUSE_MS;
    }

    private void hear(Question question, Reply reply) {
      calls--;
      if (Replies.isOk(reply)) {
        answered.add(question.subject());
      } else {
        obstacle =
            reply.getReason().isEmpty() ? "a coordinator does not answer" : reply.getReason();
      }
      askMore();
    }
  }

  private final Sides sides;
  private final LongSupplier clock;
  private Poll poll = new Poll(GroupOrder.getDefaultInstance());
  private boolean isOrdering;

  GroupOrders(Sides sides, LongSupplier clock) {
    this.sides = sides;
    this.clock = clock;
  }

  @Override
  public Optional<String> admit(long moveId) {
    return give(moveId, Kind.ADMIT) && SourceFences.admitsGroups(sides.order())
        ? Optional.empty()
        : Optional.of("groups are not admitted yet");
  }

  @Override
  public Optional<String> takeAll(long moveId) {
    if (sides.order().equals(orderOf(moveId, Kind.ALL_TAKEN))) {
      return Optional.empty();
    }
    Optional<String> unadmitted = admit(moveId);
    Poll current = pollOf(orderOf(moveId, Kind.ADMIT));
    if (sides.order().equals(current.order) && current.isIdle()) {
      current.isListing = true;
      var _ = sides.listOnKafka().whenComplete((names, failure) -> take(current, names, failure));
    }
    return unadmitted.or(() -> Optional.of(current.obstacle));
  }

  /** One listing can miss a group whose coordinator changes, so a later one must have no news. */
  private void take(Poll current, Set<String> names, Throwable failure) {
    current.isListing = false;
    if (failure != null) {
      current.obstacle =
          "cannot list Kafka's groups: " + Errors.maybeUnwrapException(failure).getMessage();
      current.ask(List.of());
    } else if (current.listings++ > 0 && current.answered.containsAll(names)) {
      var _ = give(current.order.getMoveId(), Kind.ALL_TAKEN);
    } else {
      current.ask(
          names.stream()
              .map(it -> new Question(PartitionId.shardOf(it), SourceCall.newBuilder().setTake(it)))
              .toList());
    }
  }

  @Override
  public Optional<String> handBack(long moveId) {
    var _ = give(moveId, Kind.HAND_BACK);
    Poll current = pollOf(orderOf(moveId, Kind.HAND_BACK));
    if (!sides.order().equals(current.order)) {
      return Optional.of(current.obstacle);
    } else if (current.isIdle()) {
      current.ask(
          IntStream.range(0, PartitionId.GROUP_SHARDS)
              .mapToObj(it -> new PartitionId(PartitionId.GROUPS_TOPIC, it))
              .map(it -> new Question(it, SourceCall.newBuilder()))
              .toList());
    }
    return Optional.of(current.obstacle)
        .filter(_ -> current.answered.size() < PartitionId.GROUP_SHARDS);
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

  private Poll pollOf(GroupOrder order) {
    if (!poll.order.equals(order)) {
      poll = new Poll(order);
    }
    return poll;
  }

  private static GroupOrder orderOf(long moveId, Kind kind) {
    return GroupOrder.newBuilder().setMoveId(moveId).setKind(kind).build();
  }
}
