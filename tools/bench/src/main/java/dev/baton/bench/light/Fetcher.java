package dev.baton.bench.light;

import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Reader;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.OffsetQuestion;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/** One member's fetches: one in flight to each leader, in a session. */
final class Fetcher {
  /** A stock consumer asks a former leader again at once, for as long as its metadata is stale. */
  private static final int PAUSE_AFTER_REFUSAL_MS = 20;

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
    for (Position position : positions.values()) {
      Session session = sessions.computeIfAbsent(position.route.leader, _ -> new Session());
      if (session.busy) {
        continue;
      }
      if (holds > 0 || position.next == Position.UNKNOWN) {
        Stage stage = holds > 0 ? Stage.COMMIT : Stage.POSITION;
        position.trail.enter(stage, Trail.NO_NODE, client.loop.nowNanos());
        continue;
      }
      Connection leader = client.leaderOf(position.route, position.trail);
      if (leader != null) {
        fetch(leader, session);
      }
    }
  }

  private void fetch(Connection leader, Session session) {
    long nowNanos = client.loop.nowNanos();
    for (Position position : positions.values()) {
      if (position.route.leader == leader.node.id() && position.next != Position.UNKNOWN) {
        session.state.want(position);
        position.trail.enter(Stage.IN_FLIGHT, leader.node.id(), nowNanos);
      }
    }
    session.busy = true;
    client.loop.fetches.increment();
    leader.send(session);
  }

  /** The fetches to one leader. */
  private final class Session implements Connection.Request {
    final FetchSession state = new FetchSession();
    boolean busy;

    @Override
    public ApiKeys api() {
      return ApiKeys.FETCH;
    }

    @Override
    public int maxBytes() {
      return state.maxBytes();
    }

    @Override
    public void write(ByteBuffer out) {
      state.write(out);
    }

    @Override
    public void answered(@Nullable ByteBuffer bytes) {
      if (bytes == null) {
        state.lost();
      }
      if (bytes == null || take(state, FetchAnswer.read(bytes))) {
        free();
      } else {
        client.after(PAUSE_AFTER_REFUSAL_MS, this::free);
        resume();
      }
    }

    private void free() {
      busy = false;
      resume();
    }
  }

  /** Returns whether to fetch again at once. */
  private boolean take(FetchSession session, FetchAnswer answer) {
    if (!session.accept(answer)) {
      if (answer.error() == Errors.FETCH_SESSION_TOPIC_ID_ERROR) {
        client.refreshMetadata();
      }
      return false;
    }
    answer.endpoints().forEach(client.routes::addBroker);
    boolean again = true;
    for (FetchAnswer.Part part : answer.parts()) {
      FetchSession.Entry asked = session.entryOf(part);
      Position position = positions.get(asked.route.name());
      // Otherwise the partition was taken away, or its new leader answered first.
      if (!stopped && position != null && position.next == asked.offset) {
        again &= take(position, part);
      }
    }
    return again;
  }

  private boolean take(Position position, FetchAnswer.Part answer) {
    Errors error = answer.error();
    if (error != Errors.NONE) {
      position.trail.backOff(error, client.loop.nowNanos());
    }
    switch (error) {
      case NONE -> {
        if (answer.records() != null) {
          for (RecordBatch batch : MemoryRecords.readableRecords(answer.records()).batches()) {
            deliver(position, batch);
          }
        }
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
        return client.routes.hint(position.route, error, answer.hint());
      }
      case UNKNOWN_LEADER_EPOCH, UNKNOWN_SERVER_ERROR -> {}
      case OFFSET_OUT_OF_RANGE -> {
        long from = position.next;
        position.next = Position.UNKNOWN;
        resetToStart(position, from);
      }
      default -> recorder.error("poll", reader, error.exception());
    }
    return false;
  }

  /** As the stock consumer does with {@code auto.offset.reset=earliest}. */
  private void resetToStart(Position position, long from) {
    Route route = position.route;
    if (stopped || positions.get(route.name()) != position) {
      return;
    }
    Runnable retry =
        () -> client.after(Stock.RETRY_BACKOFF.backoff(0), () -> resetToStart(position, from));
    Connection leader = client.leaderOf(route, position.trail);
    if (leader == null) {
      retry.run();
      return;
    }
    leader.send(
        OffsetQuestion.about(route.name(), ListOffsetsRequest.EARLIEST_TIMESTAMP),
        ListOffsetsResponseData.class,
        answer -> {
          var start = answer == null ? null : answer.topics().getFirst().partitions().getFirst();
          if (start == null || start.errorCode() != Errors.NONE.code()) {
            client.refreshMetadata();
            retry.run();
          } else if (!stopped && positions.get(route.name()) == position) {
            recorder.reset(route.partition, group, reader, from, start.offset());
            position.next = start.offset();
            resume();
          }
        });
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
            Payloads.read(record.key(), record.value(), record.headers()),
            position.trail,
            nowNanos);
        position.next = record.offset() + 1;
        hasRead = true;
      }
    }
    position.next = Math.max(position.next, batch.nextOffset());
  }
}
