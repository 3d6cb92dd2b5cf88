package dev.baton.kafka.rejoin;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.kafka.mirror.Mirror;
import java.util.function.LongConsumer;

/** Reaches the {@link Places} of any node, this one's included. */
final class NodeQuestions {
  private final Mirror mirror;
  private final Places places;

  NodeQuestions(Mirror mirror, Places places) {
    this.mirror = mirror;
    this.places = places;
  }

  static Request.Barrier.Builder about(String name) {
    return Request.Barrier.newBuilder().setPlaceOf(name);
  }

  void tell(int node, PartitionId partition, Request.Barrier.Builder news, Gather gather) {
    ask(node, partition, news, gather, _ -> {}, () -> {});
  }

  /** A node that has {@code answered} may have found nothing. */
  void ask(
      int node,
      PartitionId partition,
      Request.Barrier.Builder question,
      Gather gather,
      LongConsumer found,
      Runnable answered) {
    Request.Barrier barrier = question.setBehindWritesAt(node).build();
    if (node == mirror.self().getId()) {
      places.answer(barrier, partition).ifPresent(found);
      answered.run();
      return;
    }
    mirror.call(
        partition,
        Request.newBuilder().setBarrier(barrier).build(),
        gather.part(
            reply -> {
              if (Replies.isOk(reply)) {
                found.accept(reply.getOffset());
              }
              if (Replies.isOk(reply) || reply.getStatus() == Status.NOT_FOUND) {
                answered.run();
              }
            }));
  }
}
