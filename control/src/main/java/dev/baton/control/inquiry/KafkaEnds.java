package dev.baton.control.inquiry;

import dev.baton.control.placement.Survey;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Proves that a fronted Kafka has no record that Baton lacks. Each cut partition's leader reads
 * Kafka's log to the end that it has now, since a route shows only what has been found so far.
 */
public final class KafkaEnds {
  private static final int MAX_UNDER_WAY = 2_000;

  private final Calls calls;
  private final Iterator<Survey.Item> unasked;
  private final Consumer<Reply> done;
  private int unanswered;
  private boolean hasFailed;

  private KafkaEnds(Calls calls, List<Survey.Item> items, Consumer<Reply> done) {
    this.calls = calls;
    this.done = done;
    unasked = items.iterator();
    unanswered = items.size();
  }

  /** Any other reply than OK names the first partition that gave no proof. */
  public static void read(Host host, CatalogCopy catalog, Calls calls, Consumer<Reply> done) {
    Survey.take(
        host,
        catalog.content(),
        it -> Adoptions.watchesKafka(it.route()) && !it.topic().getDeleting(),
        items -> new KafkaEnds(calls, items, done).start());
  }

  /** It is refused if Baton lacks a record. */
  static void readOne(Calls calls, PartitionId partition, Consumer<Reply> done) {
    calls.call(
        partition,
        Requests.READ_KAFKA_TO_END,
        reply -> {
          String cause =
              Replies.isOk(reply) ? "its leader runs an earlier release" : reply.getReason();
          done.accept(
              reply.getReadKafkaToEnd() || reply.getStatus() == Status.REFUSED
                  ? reply
                  : Replies.of(Status.NOT_YET, "Kafka's log was not read to its end: " + cause));
        });
  }

  private void start() {
    if (unanswered == 0) {
      done.accept(Replies.OK);
    }
    for (int i = 0; i < MAX_UNDER_WAY; i++) {
      askNext();
    }
  }

  private void askNext() {
    if (!hasFailed && unasked.hasNext()) {
      Survey.Item item = unasked.next();
      readOne(calls, item.id(), reply -> onReply(item, reply));
    }
  }

  private void onReply(Survey.Item item, Reply reply) {
    if (hasFailed) {
      return;
    }
    if (!Replies.isOk(reply)) {
      hasFailed = true;
      String remedy =
          reply.getStatus() == Status.REFUSED
              ? "stop that producer, write its records to Baton, and add --accept health"
              : "to go on without that, add --accept health";
      done.accept(
          Replies.of(reply.getStatus(), item.name() + ": " + reply.getReason() + "; " + remedy));
    } else if (--unanswered == 0) {
      done.accept(Replies.OK);
    } else {
      askNext();
    }
  }
}
