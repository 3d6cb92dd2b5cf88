package dev.baton.adopt.standby;

import dev.baton.core.api.Broker;
import dev.baton.core.model.BarrierRequest.FindEpochEnd;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.UpstreamChange;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.ReplicaState;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * One partition of a Kafka broker's fetch.
 *
 * <p>Until {@code Adopt} the broker gets an empty answer. Told where Baton's log ends, the old
 * leader would cut off the tail that Baton has yet to read. An error would make it pause for a
 * second.
 */
final class StandbyRead {
  private enum State {
    UNCHECKED,
    CHECKING,
    /** The broker's log is the same as Baton's, as far as it goes. */
    MATCHES,
    REFUSED
  }

  private final Broker broker;
  private final Standbys standbys;
  private final ReplicaState follower;
  private final PartitionId id;
  private final FetchPartition wanted;
  private final FetchResponseData.PartitionData answer;
  private State state = State.UNCHECKED;
  private boolean isCatchingUp;
  private boolean writesAreClosed;
  private long adoptedOffset;
  private Reply epochEnd = Replies.OK;

  StandbyRead(
      Broker broker,
      Standbys standbys,
      ReplicaState follower,
      PartitionId id,
      FetchPartition wanted) {
    this.broker = broker;
    this.standbys = standbys;
    this.follower = follower;
    this.id = id;
    this.wanted = wanted;
    answer =
        new FetchResponseData.PartitionData()
            .setPartitionIndex(id.index())
            .setRecords(MemoryRecords.EMPTY);
  }

  /** Only {@link #check} and {@link #read} change it. */
  FetchResponseData.PartitionData answer() {
    return answer;
  }

  /** Whether the answer should not wait for more records to share it. */
  boolean isUrgent() {
    return state == State.REFUSED
        || (isBehind() && (isCatchingUp || writesAreClosed))
        || (writesAreClosed && wanted.logStartOffset() < answer.logStartOffset());
  }

  boolean isBehind() {
    return state == State.MATCHES && wanted.fetchOffset() < answer.highWatermark();
  }

  int bytes() {
    return answer.records().sizeInBytes();
  }

  void check() {
    Route route = broker.route(id);
    long end = route == null ? -1 : Standbys.logEnd(route.getUpstream(), broker.endOffset(id));
    answer.setHighWatermark(end).setLastStableOffset(end);
    // A broker cannot take a start that lies past its end.
    answer.setLogStartOffset(Math.min(broker.startOffset(id), wanted.fetchOffset()));
    writesAreClosed = route != null && route.getUpstream().getPhase() == Phase.RETURNED;
    if (route == null || !route.hasUpstream() || end < 0) {
      refuse(Errors.NOT_LEADER_OR_FOLLOWER);
    } else if (wanted.currentLeaderEpoch() < route.getLeaderEpoch()) {
      refuse(Errors.FENCED_LEADER_EPOCH);
    } else if (wanted.currentLeaderEpoch() == route.getLeaderEpoch()
        && hasWholeLog(route)
        && state != State.MATCHES) {
      compareLogs(route);
    }
  }

  void read(int maxBytes, Runnable done) {
    int limit = Math.clamp(wanted.partitionMaxBytes(), 1, maxBytes);
    long from = Math.max(wanted.fetchOffset(), broker.startOffset(id));
    if (from >= broker.endOffset(id)) {
      long end = answer.highWatermark();
      StandbyRecords records =
          records(broker.emptyBatches(id, wanted.fetchOffset(), end), limit, 0);
      records.addEmpty(end, broker.scheduler().wallClockMs());
      answer.setRecords(records.finish());
      done.run();
      return;
    }
    broker.read(
        id,
        from,
        limit,
        reading -> {
          if (!reading.batches().isEmpty()) {
            answer.setRecords(recordsOf(reading, limit));
          }
          done.run();
        });
  }

  private MemoryRecords recordsOf(Broker.Reading reading, int limit) {
    List<Batch> stored = reading.batches();
    long from = wanted.fetchOffset();
    long to = stored.getLast().getBaseOffset() + stored.getLast().getCount();
    boolean mayLackSome =
        from < reading.startOffset() || from < reading.cleanedTo() || from < adoptedOffset;
    StandbyRecords records =
        records(
            mayLackSome ? broker.emptyBatches(id, from, to) : List.of(),
            limit,
            stored.stream().mapToInt(it -> it.getPayload().size()).sum());
    stored.forEach(records::add);
    return records.finish();
  }

  private StandbyRecords records(List<KafkaBatch> headers, int limit, int storedBytes) {
    return new StandbyRecords(
        wanted.fetchOffset(), wanted.lastFetchedEpoch(), limit, headers, storedBytes);
  }

  private static boolean hasWholeLog(Route route) {
    Phase phase = route.getUpstream().getPhase();
    return phase == Phase.ADOPTED || phase == Phase.RETURNED;
  }

  private void compareLogs(Route route) {
    if (state == State.UNCHECKED && isKnownToMatch()) {
      state = State.MATCHES;
    } else if (state == State.UNCHECKED) {
      state = State.CHECKING;
      var question = new FindEpochEnd(wanted.lastFetchedEpoch());
      broker.call(id, question.toRequest(), reply -> epochEnd = reply);
    } else if (state == State.CHECKING && epochEnd.hasEndedEpoch()) {
      boolean diverges =
          epochEnd.getEndedEpoch() < wanted.lastFetchedEpoch()
              || epochEnd.getEpochEndOffset() < wanted.fetchOffset();
      state = diverges ? State.REFUSED : State.MATCHES;
      if (diverges) {
        noteUnseenLeader();
        answer
            .divergingEpoch()
            .setEpoch(epochEnd.getEndedEpoch())
            .setEndOffset(epochEnd.getEpochEndOffset());
      }
    }
    // That error makes a broker forget all producers, so it gets the headers of Baton's own
    // batches.
    adoptedOffset = route.getUpstream().getAdoptedOffset();
    if (state == State.MATCHES
        && wanted.fetchOffset() < Math.min(broker.startOffset(id), adoptedOffset)) {
      refuse(Errors.OFFSET_OUT_OF_RANGE);
    } else if (state == State.MATCHES) {
      Standbys.Progress last = standbys.of(id, follower.replicaId());
      isCatchingUp = last == null || wanted.fetchOffset() < last.end();
      standbys.note(id, follower.replicaId(), position(), answer.highWatermark());
    }
  }

  /**
   * Only a broker that led, between two unclean elections, has batches of an epoch since the cut in
   * which Baton wrote none. It now drops them, and the report must say so.
   */
  private void noteUnseenLeader() {
    Route route = broker.route(id);
    if (route != null
        && !route.getRecovered()
        && wanted.lastFetchedEpoch() > route.getUpstream().getAdoptedEpoch()
        && wanted.lastFetchedEpoch() > epochEnd.getEndedEpoch()) {
      String loss =
          "Kafka's broker %d has lost writes that Kafka took in epoch %d, up to offset %d, after an unclean election"
              .formatted(follower.replicaId(), wanted.lastFetchedEpoch(), wanted.fetchOffset());
      var note = UpstreamChange.newBuilder().setLostOnKafka(loss);
      broker.call(id, Requests.write(Entry.newBuilder().setUpstream(note)), _ -> {});
    }
  }

  /** Batches of the present epoch can have come only from Baton, which sends what has committed. */
  private boolean isKnownToMatch() {
    Standbys.Progress last = standbys.of(id, follower.replicaId());
    return wanted.lastFetchedEpoch() == wanted.currentLeaderEpoch()
        || (last != null && last.position().equals(position()));
  }

  private void refuse(Errors error) {
    state = State.REFUSED;
    answer.setErrorCode(error.code());
  }

  private Standbys.Position position() {
    return new Standbys.Position(
        wanted.currentLeaderEpoch(),
        follower.replicaEpoch(),
        wanted.logStartOffset(),
        wanted.fetchOffset());
  }
}
