package dev.baton.adopt.fence;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.Reply;
import dev.baton.groups.proto.SourceCall;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Asks the group shards while one order stands, and does not repeat what has been answered. */
final class ShardQuestions {
  /** Leaves a node room for the joins that clients wait for. */
  private static final int MAX_CALLS = 48;

  record Question(PartitionId shard, SourceCall call) {
    static Question take(String group) {
      return new Question(
          PartitionId.shardOf(group), SourceCall.newBuilder().setTake(group).build());
    }

    static Question backUp(String group) {
      return new Question(
          PartitionId.shardOf(group), SourceCall.newBuilder().setBackUp(group).build());
    }

    static List<Question> toEachShard(UnaryOperator<SourceCall.Builder> call) {
      return IntStream.range(0, PartitionId.GROUP_SHARDS)
          .mapToObj(it -> new PartitionId(PartitionId.GROUPS_TOPIC, it))
          .map(it -> new Question(it, call.apply(SourceCall.newBuilder()).build()))
          .toList();
    }
  }

  private final GroupOrders.Sides sides;
  private final GroupOrder order;
  private final Set<Question> answered = new HashSet<>();

  ShardQuestions(GroupOrders.Sides sides, GroupOrder order) {
    this.sides = sides;
    this.order = order;
  }

  boolean areAnswered(List<Question> questions) {
    return answered.containsAll(questions);
  }

  /** The outcome is why one of them has no answer. */
  void ask(List<Question> questions, Consumer<Optional<String>> done) {
    var round = new Round(done);
    questions.stream().filter(it -> !answered.contains(it)).forEach(round.unasked::add);
    round.askMore();
  }

  private final class Round {
    final Queue<Question> unasked = new ArrayDeque<>();
    private final Consumer<Optional<String>> done;
    private Optional<String> obstacle = Optional.empty();
    private int calls;

    Round(Consumer<Optional<String>> done) {
      this.done = done;
    }

    void askMore() {
      if (!sides.order().equals(order)) {
        unasked.clear();
        obstacle = Optional.of("the groups have another order");
      }
      if (calls == 0 && unasked.isEmpty()) {
        done.accept(obstacle);
      }
      while (calls < MAX_CALLS && !unasked.isEmpty()) {
        Question question = unasked.remove();
        calls++;
        sides.ask(question.shard(), question.call().toBuilder(), reply -> hear(question, reply));
      }
    }

    private void hear(Question question, Reply reply) {
      calls--;
      if (Replies.isOk(reply)) {
        answered.add(question);
      } else {
        String reason = reply.getReason();
        obstacle = Optional.of(reason.isEmpty() ? "a coordinator does not answer" : reason);
      }
      askMore();
    }
  }
}
