package dev.baton.core.model;

import dev.baton.core.model.BarrierRequest.TrackConsumerStart;
import dev.baton.core.proto.ConsumerStart;
import dev.baton.core.proto.Request;

/** Builds the barriers by which a leader follows how consumers start. */
public final class ConsumerStarts {
  /** The member is not known to have started at the end. */
  public static final long IN_DOUBT = -1;

  private ConsumerStarts() {}

  public static ConsumerStart.Builder step(ConsumerStart.Step step, String clientId, long sender) {
    return ConsumerStart.newBuilder()
        .setStep(step)
        .setClient(clientId.hashCode())
        .setSender(sender);
  }

  public static Request barrier(ConsumerStart.Builder step) {
    return new TrackConsumerStart(step.build()).toRequest();
  }
}
