package dev.baton.bench.light;

import static java.util.Objects.requireNonNull;

import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Reader;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recorder;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/** One member's fetches: one in flight to each leader, in a session of the stock client's own. */
final class Fetcher {
  /** A stock consumer asks a former leader again at once, for as long as its metadata is stale. */
  private static final int PAUSE_AFTER_REFUSAL_MS = 20;

  private static final short VERSION = Stock.version(ApiKeys.FETCH);

  private static final class Session {
    final FetchSessionHandler handler;
    boolean busy;

    Session(int node) {
      handler = new FetchSessionHandler(new LogContext(), node);
    }
  }

  private final Client client;
  private final Group group;
  private final Reader reader;
  private final Recorder recorder;
  private final Map<TopicPartition, Position> positions;
  private final Map<Integer, Session> sessions = new HashMap<>();
  private int holds;
  private boolean hasRead;
  private boolean stopped;

  Fetcher(Client client, Group group, Reader reader, Map<TopicPartition, Position> positions) {
    this.client = client;
    this.group = group;
    this.reader = reader;
    this.recorder = client.loop.recorder;
    this.positions = positions;
  }

  boolean hasRead() {
    return hasRead;
  }

  /** Sends no fetch until a matching {@link #release}. */
  void hold() {
    holds++;
  }

  /** Delivers nothing more, not even from a fetch in flight, which the last commit would miss. */
  void stop() {
    stopped = true;
    hold();
  }

  void release() {
    holds--;
    resume();
  }

  void resume() {
    if (holds > 0) {
      return;
    }
    for (Position position : positions.values()) {
      Session session = sessions.computeIfAbsent(position.route.leader, Session::new);
      boolean wanted = position.next != Position.UNKNOWN && !session.busy;
      Connection leader = wanted ? client.leaderOf(position.route) : null;
      if (leader != null) {
        fetch(leader, session);
      }
    }
  }

  private void fetch(Connection leader, Session session) {
    FetchSessionHandler.Builder wanted = session.handler.newBuilder(positions.size(), false);
    for (Position position : positions.values()) {
      Route route = position.route;
      if (route.leader == leader.node.id() && position.next != Position.UNKNOWN) {
        wanted.add(
            route.name(),
            new FetchRequest.PartitionData(
                route.topicId,
                position.next,
                FetchRequest.INVALID_LOG_START_OFFSET,
                Stock.PARTITION_FETCH_BYTES,
                RequestUtils.getLeaderEpoch(route.epoch)));
      }
    }
    FetchSessionHandler.FetchRequestData asked = wanted.build();
    FetchRequest request =
        FetchRequest.Builder.forConsumer(VERSION, Stock.FETCH_WAIT_MS, 1, asked.toSend())
            .setMaxBytes(Stock.FETCH_BYTES)
            .metadata(asked.metadata())
            .removed(asked.toForget())
            .replaced(asked.toReplace())
            .build(VERSION);
    session.busy = true;
    client.loop.fetches.increment();
    leader.send(
        request.data(),
        FetchResponseData.class,
        answer -> {
          if (answer == null) {
            session.handler.handleError(Errors.NETWORK_EXCEPTION.exception());
          }
          if (answer == null || take(session.handler, asked, FetchResponse.of(answer))) {
            free(session);
          } else {
            client.after(PAUSE_AFTER_REFUSAL_MS, () -> free(session));
            resume();
          }
        });
  }

  private void free(Session session) {
    session.busy = false;
    resume();
  }

  /** Returns whether to fetch again at once. */
  private boolean take(
      FetchSessionHandler handler,
      FetchSessionHandler.FetchRequestData asked,
      FetchResponse answer) {
    if (!handler.handleResponse(answer, VERSION)) {
      if (answer.error() == Errors.FETCH_SESSION_TOPIC_ID_ERROR) {
        client.refreshMetadata();
      }
      return false;
    }
    answer
        .data()
        .nodeEndpoints()
        .forEach(it -> client.routes.addBroker(it.nodeId(), it.host(), it.port()));
    boolean again = true;
    for (var topic : answer.data().responses()) {
      String topicName = handler.sessionTopicNames().get(topic.topicId());
      for (var partition : topic.partitions()) {
        var name = new TopicPartition(topicName, partition.partitionIndex());
        Position position = positions.get(name);
        long askedAt = requireNonNull(asked.sessionPartitions().get(name)).fetchOffset;
        // Otherwise the partition was taken away, or its new leader answered first.
        if (!stopped && position != null && position.next == askedAt) {
          again &= take(position, partition);
        }
      }
    }
    return again;
  }

  private boolean take(Position position, FetchResponseData.PartitionData answer) {
    Errors error = Errors.forCode(answer.errorCode());
    switch (error) {
      case NONE -> {
        FetchResponse.recordsOrFail(answer).batches().forEach(batch -> deliver(position, batch));
        return true;
      }
      case NOT_LEADER_OR_FOLLOWER,
          FENCED_LEADER_EPOCH,
          REPLICA_NOT_AVAILABLE,
          KAFKA_STORAGE_ERROR,
          OFFSET_NOT_AVAILABLE,
          UNKNOWN_TOPIC_OR_PARTITION,
          UNKNOWN_TOPIC_ID,
          INCONSISTENT_TOPIC_ID -> {
        client.refreshMetadata();
        var hint = answer.currentLeader();
        return client.routes.hint(position.route, error, hint.leaderId(), hint.leaderEpoch());
      }
      case UNKNOWN_LEADER_EPOCH, UNKNOWN_SERVER_ERROR -> {}
      case OFFSET_OUT_OF_RANGE -> position.next = 0; // A silent reset, which the checks then see.
      default -> recorder.error("poll", reader, error.exception());
    }
    return false;
  }

  private void deliver(Position position, RecordBatch batch) {
    long nowNanos = recorder.clock.nowNanos();
    batch.ensureValid();
    for (var record : batch) {
      if (record.offset() >= position.next) {
        recorder.delivered(
            position.route.partition,
            group,
            reader,
            record.offset(),
            Payloads.read(
                Utils.toNullableArray(record.key()), Utils.toNullableArray(record.value())),
            nowNanos);
        position.next = record.offset() + 1;
        hasRead = true;
      }
    }
    position.next = Math.max(position.next, batch.nextOffset());
  }
}
