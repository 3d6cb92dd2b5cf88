package dev.baton.core.model;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;

/** The common kinds of {@link Reply}. */
public final class Replies {
  public static final Reply OK = Reply.getDefaultInstance();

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

  public static boolean isOk(Reply reply) {
    return reply.getStatus() == Status.OK;
  }
}
