package dev.baton.adopt.envoy;

import dev.baton.core.model.CutWindow;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;

/**
 * Has a topic's partitions change sides together, so that Kafka's metadata never shows some on each
 * side.
 *
 * <p>When kafkajs retries a send, it skips the brokers that have answered a part of it. If the
 * refused part then belongs to one of those, it is dropped, and the send succeeds. After a change
 * of the whole topic, the retry finds only leaders that have not answered.
 *
 * <p>This only ever delays a step, so the rules of {@link Comparison} hold as they are.
 */
final class TopicCut {
  /** The partitions that go together. */
  record Key(Uuid topicId, int group) {
    static Key of(TopicIdPartition partition) {
      return new Key(partition.topicId(), CutWindow.groupOf(partition.partition()));
    }
  }

  /** The steps at which partitions wait for each other. */
  enum Stage {
    BEGIN,
    ELECT,
    HAND_BACK,
    NONE;

    static Stage of(Comparison seen, Step step) {
      boolean reassigns = step instanceof Step.Reassign || step instanceof Step.Cancel;
      boolean elects = step instanceof Step.Elect;
      if (step instanceof Step.Begin) {
        return BEGIN;
      } else if (seen.brokers().ofKafka(seen.kafka().isr()).isEmpty()) {
        return NONE;
      } else if (phaseOf(seen) == Upstream.Phase.RETURNED) {
        return seen.batonLeads() && (reassigns || elects) ? HAND_BACK : NONE;
      }
      return elects && !seen.batonLeads() ? ELECT : NONE;
    }
  }

  /** Writes are closed meanwhile, so a partition whose standbys lag is left behind after this. */
  static final long MAX_HAND_BACK_WAIT_MS = Comparison.MAX_CLOSED_MS;

  private TopicCut() {}

  /**
   * Those of a topic's partitions that are at this stage, or none while another has yet to get
   * there.
   *
   * @param isToTake whether the move takes a partition, which may not have been told yet
   */
  static List<Comparison> due(
      Stage stage, Iterator<Comparison> topic, Predicate<Comparison> isToTake) {
    var ready = new ArrayList<Comparison>();
    boolean isWhole = true;
    while (topic.hasNext()) {
      Comparison seen = topic.next();
      if (Stage.of(seen, seen.next()) == stage) {
        ready.add(seen);
      } else if (isBefore(stage, seen, isToTake)) {
        if (stage != Stage.HAND_BACK) {
          return List.of();
        }
        isWhole = false;
      }
    }
    return isWhole || ready.stream().anyMatch(it -> it.electedMs() >= MAX_HAND_BACK_WAIT_MS)
        ? ready
        : List.of();
  }

  private static boolean isBefore(Stage stage, Comparison seen, Predicate<Comparison> isToTake) {
    if (!seen.route().hasUpstream()) {
      return false;
    }
    boolean wantsBaton = seen.route().getUpstream().getWish().getOnBaton();
    return switch (phaseOf(seen)) {
      case SHADOWING ->
          stage != Stage.HAND_BACK
              && !(stage == Stage.BEGIN ? seen.isChangingSides() : seen.batonLeads())
              && (wantsBaton || isToTake.test(seen));
      case ADOPTED -> stage == Stage.HAND_BACK && (!wantsBaton || isToTake.test(seen));
      case RETURNED -> stage == Stage.HAND_BACK && seen.batonLeads();
      case PROVED, BROKEN, UNRECOGNIZED -> false;
    };
  }

  private static Upstream.Phase phaseOf(Comparison seen) {
    return seen.route().getUpstream().getPhase();
  }
}
