package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.ConsumerStarts;
import dev.baton.core.proto.ConsumerStart.Step;
import dev.baton.core.proto.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A kafkajs member was told that it has no commit, and its client id has asked for the end. */
final class BoundLookupsTest {
  private static final long GROUP = 77;
  private static final long END = 9;

  private final LookupBudget budget = new LookupBudget(64 * 100);
  private final BoundLookups lookups = new BoundLookups(budget, 0);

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

  @Test
  void aFullNodeForgetsThePartitionWithTheOldestNews() {
    for (int n = 0; n < 98; n++) {
      show(new BoundLookups(budget, 0), Step.TOLD, GROUP);
    }
    assertThat(show(Step.REVIEW, GROUP).getStartedAt()).isEqualTo(END);

    var latest = new BoundLookups(budget, 0);
    show(latest, Step.TOLD, GROUP);

    assertThat(show(Step.REVIEW, GROUP).hasStartedAt()).isFalse();
    assertThat(show(latest, Step.REVIEW, GROUP).hasStartedAt()).isTrue();
  }

  @Test
  void aTermThatEndsGivesItsRoomBack() {
    for (int n = 0; n < 200; n++) {
      var other = new BoundLookups(budget, 0);
      show(other, Step.TOLD, GROUP);
      other.forget();
    }

    assertThat(show(Step.REVIEW, GROUP).getStartedAt()).isEqualTo(END);
  }

  private Reply show(Step step, long sender) {
    return show(lookups, step, sender);
  }

  private static Reply show(BoundLookups lookups, Step step, long sender) {
    var request =
        ConsumerStarts.barrier(ConsumerStarts.step(step, "app", sender).setAsksForOneBound(true));
    return lookups.onAnswer(
        BarrierRequest.of(request), Reply.newBuilder().setOffset(END).build(), 0);
  }
}
