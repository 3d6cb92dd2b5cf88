package dev.baton.sim.crowd;

import static java.util.Objects.requireNonNull;

import dev.baton.sim.crowd.JavaClient.Route;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Reads its partitions with one fetch in flight to each leader, in a session. It has many, so that
 * each of its connections carries as much as a real consumer's does.
 */
final class SteadyConsumer {
  private static final int REQUESTS_IN_FLIGHT = 100;
  private static final int WAIT_MS = 500;
  private static final int FETCH_BYTES = 50 << 20;
  private static final int PARTITION_BYTES = 1 << 20;
  private static final long PAUSE_AFTER_REFUSAL_MS = 20;

  private record Key(Uuid topicId, int index) {
    static Key of(Route route) {
      return new Key(route.topicId, route.name.partition());
    }
  }

  private record Asked(Route route, long offset, int epoch) {}

  private static final class Session {
    final List<Route> routes = new ArrayList<>();
    final Map<Key, Asked> asked = new HashMap<>();
    int id;
    int epoch;
    boolean busy;

    void reset() {
      asked.clear();
      epoch = 0;
    }
  }

  private final Crowd crowd;
  private final JavaClient client;
  private final Map<Integer, Session> sessions = new TreeMap<>();
  private long seenVersion = -1;

  SteadyConsumer(Crowd crowd, int number, List<Integer> partitions) {
    this.crowd = crowd;
    client =
        new JavaClient(crowd, "consumer-" + number, partitions, REQUESTS_IN_FLIGHT, this::fetchAll);
  }

  void start() {
    client.start(this::fetchAll);
  }

  private void fetchAll() {
    if (seenVersion != client.routesVersion()) {
      seenVersion = client.routesVersion();
      sessions.values().forEach(it -> it.routes.clear());
      for (Route route : client.routes()) {
        sessions.computeIfAbsent(route.leader, _ -> new Session()).routes.add(route);
      }
    }
    for (Session session : sessions.values()) {
      NodeLink leader =
          session.busy || session.routes.isEmpty()
              ? null
              : client.leaderOf(session.routes.getFirst());
      if (leader != null) {
        session.busy = true;
        crowd.figures.fetches++;
        leader.send(request(session), FetchResponseData.class, it -> answered(session, it));
      }
    }
  }

  /** It names only what has changed, and starts afresh if a partition has left. */
  private FetchRequestData request(Session session) {
    if (session.routes.stream().filter(it -> session.asked.containsKey(Key.of(it))).count()
        < session.asked.size()) {
      session.reset();
    }
    var request =
        new FetchRequestData()
            .setMaxWaitMs(WAIT_MS)
            .setMinBytes(1)
            .setMaxBytes(FETCH_BYTES)
            .setSessionId(session.id)
            .setSessionEpoch(session.epoch);
    for (Route route : session.routes) {
      var wanted = new Asked(route, crowd.positions[route.number], route.epoch);
      if (!wanted.equals(session.asked.put(Key.of(route), wanted))) {
        var partition =
            new FetchPartition()
                .setPartition(route.name.partition())
                .setCurrentLeaderEpoch(route.epoch)
                .setFetchOffset(wanted.offset)
                .setPartitionMaxBytes(PARTITION_BYTES);
        request
            .topics()
            .add(new FetchTopic().setTopicId(route.topicId).setPartitions(List.of(partition)));
      }
    }
    return request;
  }

  private void answered(Session session, @Nullable FetchResponseData answer) {
    boolean goesOn = answer == null || answer.errorCode() == Errors.NONE.code();
    if (answer == null || !goesOn) {
      session.id = 0;
    } else {
      for (var topic : answer.responses()) {
        for (PartitionData part : topic.partitions()) {
          goesOn &=
              take(
                  requireNonNull(
                      session.asked.get(new Key(topic.topicId(), part.partitionIndex()))),
                  part);
        }
      }
      session.id = answer.sessionId();
      session.epoch++;
    }
    if (session.id == 0) {
      session.reset();
    }
    session.busy = !goesOn;
    if (!goesOn) {
      crowd.timeline.afterMs(
          PAUSE_AFTER_REFUSAL_MS,
          () -> {
            session.busy = false;
            fetchAll();
          });
    }
  }

  /** Returns whether to fetch again at once. */
  private boolean take(Asked asked, PartitionData part) {
    Errors error = Errors.forCode(part.errorCode());
    int partition = asked.route.number;
    if (error != Errors.NONE) {
      Violation.unless(
          error.exception() instanceof RetriableException,
          this,
          () ->
              "%s got %s at %d of %s"
                  .formatted(client.name, error, asked.offset, asked.route.name));
      var hint = part.currentLeader();
      return client.onRefusal(asked.route, error, hint.leaderId(), hint.leaderEpoch());
    }
    // Otherwise its new leader has answered first.
    if (crowd.positions[partition] == asked.offset) {
      for (RecordBatch batch : FetchResponse.recordsOrFail(part).batches()) {
        batch.ensureValid();
        batch.forEach(
            record -> crowd.read(partition, record.offset(), Lane.numberIn(record.key())));
      }
    }
    return true;
  }
}
