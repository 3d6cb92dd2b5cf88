package dev.baton.bench.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.baton.bench.check.Violations.Violation;
import dev.baton.bench.client.Count;
import dev.baton.bench.timing.Incidents.Incident;
import dev.baton.bench.timing.Latencies.Summary;
import dev.baton.bench.timing.Trail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a run did, and whether the promises held. Waits cover the messages that were due after the
 * warm-up, and are infinite for what never happened.
 *
 * @param run starts the name of every topic and group
 * @param worstWait for each partition, the longer of its ack wait and its delivery wait
 * @param ackWait from a message's intended send to its acknowledgement
 * @param deliveryWait from a message's intended send to its delivery to a group that keeps up
 * @param clientErrors after the warm-up
 * @param rebalances the times that a member was assigned or lost partitions after the warm-up
 * @param counts what only some runs have to tell, by the keys of {@link Count}
 * @param incidents errors and rebalances by kind
 * @param acknowledgedByNode the light producers' messages after the warm-up, probes too
 */
public record Report(
    String run,
    long timedFromEpochMs,
    double timedSeconds,
    Traffic traffic,
    Waits worstWait,
    Waits ackWait,
    Waits deliveryWait,
    Latency latency,
    long clientErrors,
    long rebalances,
    Map<String, Long> counts,
    List<Incident> incidents,
    List<Violation> violations,
    List<LoadHost> hosts,
    Map<Integer, Long> acknowledgedByNode,
    List<Second> timeline) {

  /**
   * Counts include the warm-up and the probes. Rates include neither.
   *
   * @param audits answers about end offsets or a group's commits that were checked
   */
  public record Traffic(
      long sent,
      long probes,
      long acknowledged,
      long failed,
      long read,
      long readBack,
      long audits,
      int intendedPerSecond,
      long achievedPerSecond) {
    Traffic plus(Traffic other) {
      return new Traffic(
          sent + other.sent,
          probes + other.probes,
          acknowledged + other.acknowledged,
          failed + other.failed,
          read + other.read,
          readBack + other.readBack,
          audits + other.audits,
          intendedPerSecond + other.intendedPerSecond,
          achievedPerSecond + other.achievedPerSecond);
    }
  }

  /** Percentiles over partitions of each partition's longest wait, and the worst few of them. */
  public record Waits(
      double p50Ms, double p99Ms, double maxMs, long partitionsOver3s, List<Worst> worst) {}

  /**
   * One partition's longest wait.
   *
   * @param stages where the time went, as far as the client could see
   */
  public record Worst(
      String partition, long dueAtEpochMs, double waitMs, List<Trail.Span> stages) {}

  /**
   * Percentiles over messages and commits.
   *
   * @param sendDelay from the intended send until the producer was called; high values mean that
   *     sends blocked, or that the bench was short of CPU
   * @param lateness from the time for which a message was scheduled to its delivery
   * @param newcomer from a fresh producer's start until its partition took a write from one
   */
  public record Latency(
      Summary ack,
      Summary delivery,
      Summary commit,
      Summary sendDelay,
      Summary lateness,
      Summary newcomer) {}

  /**
   * The longest waits of the messages that were due in one second after the warm-up.
   *
   * @param acknowledged the messages whose acknowledgements came in that second, probes apart
   */
  public record Second(
      long second, double ackMs, double deliveryMs, double newcomerMs, long acknowledged) {}

  /** One line for each reason why the run fails under these limits; empty if it passes. */
  public List<String> failures(Limits limits) {
    List<String> failures = new ArrayList<>();
    for (Violation each : violations) {
      failures.add(
          "%s broken %d times: %s"
              .formatted(each.check(), each.count(), each.examples().getFirst().detail()));
    }
    if (latency.ack().count() == 0) {
      failures.add("no message was sent after the warm-up");
    } else if (traffic.acknowledged() == 0) {
      failures.add("no message was acknowledged");
    }
    if (limits.planned() && clientErrors > 0) {
      failures.add(clientErrors + " client errors after the warm-up");
    }
    if (limits.planned() && rebalances > 0) {
      failures.add(rebalances + " rebalances after the warm-up");
    }
    long taken = counts.getOrDefault(Count.TOPICS_EXISTED.key, 0L);
    if (limits.planned() && taken > 0) {
      failures.add(taken + " fresh topics were said to exist already");
    }
    Duration maxWait = limits.maxWait();
    if (maxWait != null && worstWait.maxMs() > maxWait.toMillis()) {
      failures.add(
          "the worst wait, %s, is over the limit of %s"
              .formatted(
                  ReportText.duration(worstWait.maxMs()),
                  ReportText.duration((double) maxWait.toMillis())));
    }
    return failures;
  }

  public String toText(Limits limits) {
    return new ReportText(this).render(failures(limits));
  }

  /** JSON has no infinite number, so an infinite wait is the string "Infinity". */
  public String toJson(Limits limits) {
    ObjectMapper mapper = new ObjectMapper();
    List<String> failures = failures(limits);
    ObjectNode json = mapper.createObjectNode().put("passed", failures.isEmpty());
    failures.forEach(json.putArray("failures")::add);
    json.setAll(mapper.<ObjectNode>valueToTree(this));
    return json.toPrettyString();
  }
}
