package dev.baton.core.model;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.function.Consumer;

/** The common kinds of {@link Reply}. */
public final class Replies {
  public static final Reply OK = Reply.getDefaultInstance();
  public static final Reply LED_BY_KAFKA = of(Status.LED_BY_KAFKA, "Kafka leads the partition");

  private Replies() {}

  public static Reply of(Status status) {
    return Reply.newBuilder().setStatus(status).build();
  }

  public static Reply of(Status status, String reason) {
    return Reply.newBuilder().setStatus(status).setReason(reason).build();
  }

  public static Reply refused(String reason) {
    return of(Status.REFUSED, reason);
  }

  /** Takes the next step after a reply that is OK, and passes on any other. */
  public static Consumer<Reply> then(Consumer<Reply> next, Consumer<Reply> failed) {
    return reply -> (isOk(reply) ? next : failed).accept(reply);
  }

  public static boolean isOk(Reply reply) {
    return reply.getStatus() == Status.OK;
  }

  /** Whether the request was turned away untouched, and may be sent again. */
  public static boolean hadNoEffect(Reply reply) {
    Status status = reply.getStatus();
    return reply.getOvertaken()
        || status == Status.NO_LEADER
        || status == Status.OVERLOADED
        || status == Status.DISK_FULL;
  }
}
