package dev.baton.adopt.envoy;

import dev.baton.adopt.link.KafkaPartition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One turn's steps, which share their requests. Each kind has a lane, and one request in flight. So
 * steps gather while Kafka commits the last ones, and none that reopens writes waits for a cordon.
 */
final class Orders {
  private static final Logger LOG = LoggerFactory.getLogger(Envoy.class);
  private static final String ELECTIONS = "elections";
  private static final String TO_BATON = "to Baton";
  private static final String TO_KAFKA = "to Kafka";

  private final ControllerCalls calls;
  private final Cuts cuts;
  private final Brokers brokers;
  private final List<TopicPartition> elections = new ArrayList<>();
  private final Map<String, Map<TopicPartition, List<Integer>>> targetsByLane = new TreeMap<>();
  private final Map<String, List<TopicPartition>> cancelledByCause = new TreeMap<>();
  private final List<TopicIdPartition> postponed = new ArrayList<>();

  Orders(ControllerCalls calls, Cuts cuts, Brokers brokers) {
    this.calls = calls;
    this.cuts = cuts;
    this.brokers = brokers;
  }

  void add(TopicIdPartition partition, KafkaPartition seen, Step step) {
    Predicate<String> fits =
        lane -> {
          if (!calls.isIdle(lane)) {
            postponed.add(partition);
            return false;
          }
          return cuts.admit(partition, seen.partitionEpoch(), step);
        };
    switch (step) {
      case Step.Begin(List<Integer> replicas) -> reassign(seen, replicas, fits);
      case Step.Reassign(List<Integer> replicas) -> reassign(seen, replicas, fits);
      case Step.Cancel(String cause) -> {
        if (reassign(seen, List.of(), fits)) {
          cancelledByCause.computeIfAbsent(cause, _ -> new ArrayList<>()).add(seen.name());
        }
      }
      case Step.Elect _ -> {
        if (fits.test(ELECTIONS)) {
          elections.add(seen.name());
        }
      }
      case Step.SetIsr(List<Integer> isr) -> {
        if (cuts.admit(partition, seen.partitionEpoch(), step)) {
          calls.setIsr(seen, isr);
        }
      }
      case Step.Rest _, Step.Wait _ -> {}
    }
  }

  /** They share a lane, and so go in one request or wait as one. */
  void addTogether(TopicCut.Stage stage, List<Comparison> due) {
    List<TopicIdPartition> ids =
        due.stream()
            .map(it -> new TopicIdPartition(it.kafka().topicId(), it.kafka().name()))
            .toList();
    if (stage == TopicCut.Stage.BEGIN && !calls.isIdle(TO_BATON)) {
      postponed.addAll(ids);
    } else if (stage != TopicCut.Stage.BEGIN || cuts.begin(ids)) {
      for (int i = 0; i < ids.size(); i++) {
        add(ids.get(i), due.get(i).kafka(), due.get(i).next());
      }
    }
  }

  /** Those whose lanes were busy. */
  List<TopicIdPartition> postponed() {
    return postponed;
  }

  void send(Function<List<Integer>, CompletableFuture<?>> liftCordons) {
    cancelledByCause.forEach(
        (cause, names) ->
            LOG.info(
                "Cancelling the reassignment of {} partitions, such as {}: {}",
                names.size(),
                names.getFirst(),
                cause));
    if (!elections.isEmpty()) {
      calls.elect(ELECTIONS, elections);
    }
    targetsByLane.forEach(
        (lane, targets) -> {
          var named = new TreeSet<Integer>();
          targets.values().forEach(named::addAll);
          calls.reassign(lane, liftCordons.apply(brokers.ofBaton(named)), targets);
        });
  }

  private boolean reassign(KafkaPartition seen, List<Integer> replicas, Predicate<String> fits) {
    String lane = brokers.ofBaton(replicas).isEmpty() ? TO_KAFKA : TO_BATON;
    if (!fits.test(lane)) {
      return false;
    }
    targetsByLane.computeIfAbsent(lane, _ -> new LinkedHashMap<>()).put(seen.name(), replicas);
    return true;
  }
}
