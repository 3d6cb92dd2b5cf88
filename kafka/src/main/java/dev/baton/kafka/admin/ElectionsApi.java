package dev.baton.kafka.admin;

import dev.baton.core.model.Assignments;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.ShownReplicas;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.ElectLeadersResponseData.PartitionResult;
import org.apache.kafka.common.message.ElectLeadersResponseData.ReplicaElectionResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * ElectLeaders. A preferred election is a handoff to the first replica that Metadata shows, and is
 * answered once that leads. There are no unclean ones.
 */
public final class ElectionsApi {
  private static final long POLL_MS = 50;
  private static final long MAX_WAIT_MS = 30_000;

  private record Awaited(PartitionId partition, PartitionResult result) {}

  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public ElectionsApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void serve(Exchange exchange, ElectLeadersRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var elections = new Elections(exchange, request);
    if (request.topicPartitions() == null) {
      for (Topic topic : mirror.catalog().topics()) {
        elections.add(
            topic.getName(), IntStream.range(0, topic.getFirstLegsCount()).boxed().toList());
      }
    } else {
      request.topicPartitions().forEach(asked -> elections.add(asked.topic(), asked.partitions()));
    }
    elections.hold();
  }

  /** Those of one request. */
  private final class Elections {
    private final Exchange exchange;
    private final ElectLeadersRequestData request;
    private final ElectLeadersResponseData response = new ElectLeadersResponseData();
    private final ApiError obstacle;
    private final NamedReplicas wishes;
    private final List<Awaited> awaited = new ArrayList<>();

    Elections(Exchange exchange, ElectLeadersRequestData request) {
      this.exchange = exchange;
      this.request = request;
      this.obstacle = Outcomes.obstacleTo(exchange);
      this.wishes = new NamedReplicas(mirror, exchange);
    }

    void add(String name, List<Integer> indexes) {
      var results = new ReplicaElectionResult().setTopic(name);
      response.replicaElectionResults().add(results);
      for (int index : indexes) {
        var result = new PartitionResult().setPartitionId(index).setErrorMessage(null);
        Errors error = obstacle.isFailure() ? obstacle.error() : start(name, index, result);
        // As in Kafka, a request for all partitions hears only of those that needed an election.
        if (error != Errors.ELECTION_NOT_NEEDED || request.topicPartitions() != null) {
          results.partitionResult().add(result.setErrorCode(error.code()));
        }
      }
    }

    void hold() {
      // The answer must arrive before the client gives up, or it would hear of no partition.
      long deadlineMs = mirror.scheduler().nowMs() + Math.min(request.timeoutMs() / 2, MAX_WAIT_MS);
      wishes.reassign(() -> answerWhenLed(deadlineMs));
    }

    private Errors start(String name, int index, PartitionResult result) {
      Topic topic = metadataCache.topic(name);
      PartitionId partition = MetadataCache.partition(topic, index);
      Route route = partition == null ? null : mirror.route(partition);
      if (topic == null || partition == null || route == null) {
        return Errors.UNKNOWN_TOPIC_OR_PARTITION;
      }
      boolean isLed = mirror.broker(route.getLeader()) != null;
      if (request.electionType() == ElectionType.UNCLEAN.value) {
        return isLed ? Errors.ELECTION_NOT_NEEDED : Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE;
      }
      if (request.electionType() != ElectionType.PREFERRED.value) {
        return Errors.INVALID_REQUEST;
      }
      var shown = ShownReplicas.of(mirror, topic, route);
      int preferred = shown.replicas().getFirst();
      if (preferred == route.getLeader() && isLed) {
        return Errors.ELECTION_NOT_NEEDED;
      }
      if (mirror.broker(preferred) == null
          || !shown.isInSync(preferred)
          || Routes.member(route.getLeg(), preferred) == null) {
        return Errors.PREFERRED_LEADER_NOT_AVAILABLE;
      }
      Assignment asked = Assignments.of(topic, index);
      // A reassignment that is under way must not be replaced, and chooses a leader itself.
      if (asked == null || asked.getState() == Assignment.State.DONE) {
        wishes.add(topic, index, shown.members(), error -> result.setErrorMessage(error.message()));
      }
      awaited.add(new Awaited(partition, result));
      return Errors.PREFERRED_LEADER_NOT_AVAILABLE;
    }

    private void answerWhenLed(long deadlineMs) {
      awaited.removeIf(this::isSettled);
      if (awaited.isEmpty() || mirror.scheduler().nowMs() >= deadlineMs) {
        exchange.answer(response);
      } else {
        mirror.scheduler().after(POLL_MS, () -> answerWhenLed(deadlineMs));
      }
    }

    private boolean isSettled(Awaited one) {
      Route route = mirror.route(one.partition);
      Topic topic = mirror.catalog().topic(one.partition.topic());
      // A move may have given the partition other replicas meanwhile.
      if (route != null
          && topic != null
          && ShownReplicas.of(mirror, topic, route).replicas().getFirst() == route.getLeader()) {
        one.result.setErrorCode(Errors.NONE.code()).setErrorMessage(null);
        return true;
      }
      return route == null || one.result.errorMessage() != null;
    }
  }
}
