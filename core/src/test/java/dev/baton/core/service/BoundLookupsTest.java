package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.proto.ConsumerStart.Step;
import dev.baton.core.proto.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A kafkajs member was told that it has no commit, and its client id has asked for the end. */
final class BoundLookupsTest {
  private static final long GROUP = 77;
  private static final long END = 9;

  private final BoundLookups lookups = new BoundLookups(0);

  @BeforeEach
  void begin() {
    show(Step.TOLD, GROUP);
    show(Step.ASKED_FOR_END, 1);
  }

  @Test
  void anAdminClientThatAsksForBothBoundsCastsNoDoubt() {
    show(Step.ASKED_FOR_END, 2);
    show(Step.ASKED_FOR_START, 2);

    assertThat(show(Step.REVIEW, GROUP).getStartedAt()).isEqualTo(END);
  }

  @Test
  void aLookupOfTheStartAloneMayBeTheMembers() {
    show(Step.ASKED_FOR_START, 2);

    assertThat(show(Step.REVIEW, GROUP).getStartedAt()).isEqualTo(ConsumerStarts.IN_DOUBT);
  }

  private Reply show(Step step, long sender) {
    var request =
        ConsumerStarts.barrier(ConsumerStarts.step(step, "app", sender).setAsksForOneBound(true));
    return lookups.onAnswer(request.getBarrier(), Reply.newBuilder().setOffset(END).build(), 0);
  }
}
