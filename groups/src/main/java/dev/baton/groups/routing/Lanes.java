package dev.baton.groups.routing;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.FencedCommits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Carries requests to coordinators. A lane is one connection's requests to one shard, and has one
 * of them in flight. So a request that a closing coordinator hands back can go to the next one with
 * no risk of overtaking, and the client sees no error.
 *
 * <p>A lane exists only while it is busy. Its length is limited by the number of requests that a
 * connection may have unanswered.
 */
public final class Lanes {
  public static final int MAX_REQUEST_BYTES = 4 << 20;

  /** How long after its first loss a request is still repeated. */
  static final long REPEAT_FOR_MS = 2_000;

  /** Within the 30 s that clients wait for an answer. The coordinator spares one that is back. */
  private static final long REPEAT_FAREWELL_FOR_MS = 20_000;

  private static final long REPEAT_PAUSE_MS = 10;

  private record Key(long connection, PartitionId shard) {}

  private record Job(ClientCall call, boolean spared, Consumer<ApiMessage> done) {
    Job(ClientCall call, Consumer<ApiMessage> done) {
      this(call, false, done);
    }
  }

  private final Broker broker;
  private final Directory directory;
  private final Map<Key, Lane> busy = new HashMap<>();

  public Lanes(Broker broker, Directory directory) {
    this.broker = broker;
    this.directory = directory;
  }

  /** A heartbeat that is {@code spared} is refused only once shedding has run out of patience. */
  public void send(PartitionId shard, ClientCall call, boolean spared, Consumer<ApiMessage> done) {
    var key = new Key(call.origin().getConnection(), shard);
    var job = new Job(call, spared, done);
    Lane lane = busy.get(key);
    if (lane == null) {
      lane = new Lane(key);
      busy.put(key, lane);
      lane.start(job);
    } else {
      lane.waiting.add(job);
    }
  }

  private final class Lane {
    private final Key key;
    private final Queue<Job> waiting = new ArrayDeque<>(0);

    Lane(Key key) {
      this.key = key;
    }

    void start(Job first) {
      Job job = withFollowingCommits(first);
      boolean inUse = job.spared() || !waiting.isEmpty();
      if (isPlainHeartbeat(job.call()) && directory.shouldShed(key.shard(), inUse)) {
        finish(job, job.call().failure(Errors.NOT_COORDINATOR));
        return;
      }
      attempt(job, Long.MAX_VALUE);
    }

    private void attempt(Job job, long giveUpMs) {
      ByteString bytes = job.call().encode();
      if (bytes.size() > MAX_REQUEST_BYTES) {
        finish(job, job.call().failure(Errors.MESSAGE_TOO_LARGE));
      } else {
        Request request = Request.newBuilder().setGroup(bytes).build();
        broker.call(key.shard(), request, reply -> answered(job, reply, giveUpMs));
      }
    }

    private void answered(Job job, Reply reply, long giveUpMs) {
      ClientCall call = job.call();
      if (Replies.isOk(reply)) {
        ApiMessage response = call.decodeResponse(reply.getGroup());
        FencedCommits fenced = FencedCommits.of(call.request(), response);
        if (fenced == null) {
          finish(job, shedsByCommit(call) ? call.failure(Errors.NOT_COORDINATOR) : response);
        } else {
          Consumer<ApiMessage> done = part -> job.done().accept(fenced.complete(part));
          repeat(new Job(call.with(fenced.request()), done), giveUpMs);
        }
      } else if (deservesAnotherTry(call, reply.getStatus())) {
        repeat(job, giveUpMs);
      } else {
        finish(job, call.failure(tryAgain(call.key())));
      }
    }

    private void repeat(Job job, long giveUpMs) {
      Scheduler scheduler = broker.scheduler();
      if (scheduler.nowMs() < giveUpMs) {
        boolean farewell = ClientCall.isFarewell(job.call().request());
        long spanMs = farewell ? REPEAT_FAREWELL_FOR_MS : REPEAT_FOR_MS;
        long limitMs = Math.min(giveUpMs, scheduler.nowMs() + spanMs);
        var again = new Job(job.call().repeatedAt(scheduler.nowMs()), job.done());
        scheduler.after(REPEAT_PAUSE_MS, () -> attempt(again, limitMs));
      } else {
        finish(job, job.call().failure(tryAgain(job.call().key())));
      }
    }

    private void finish(Job job, ApiMessage response) {
      if (waiting.isEmpty()) {
        busy.remove(key);
      } else {
        broker.scheduler().soon(() -> start(waiting.remove()));
      }
      job.done().accept(response);
    }

    /** Commits that queued up travel as one, so a client can commit faster than a round trip. */
    private Job withFollowingCommits(Job first) {
      if (!(first.call().request() instanceof OffsetCommitRequestData commit)
          || waiting.isEmpty()) {
        return first;
      }
      var merged = new MergedCommits(commit, first.done());
      ClientCall last = first.call();
      while (!waiting.isEmpty()
          && waiting.element().call().version() == last.version()
          && waiting.element().call().request() instanceof OffsetCommitRequestData next
          && merged.accepts(next)) {
        Job job = waiting.remove();
        merged.add(next, job.done());
        last = job.call();
      }
      return new Job(last.with(merged.request()), merged::answer);
    }

    /**
     * A consumer that assigns its own partitions never heartbeats, so only a commit can send it
     * away. That commit has been stored by now, in case the client does not repeat it.
     */
    private boolean shedsByCommit(ClientCall call) {
      return call.request() instanceof OffsetCommitRequestData commit
          && commit.generationIdOrMemberEpoch() < 0
          && directory.hasLeftForGood(key.shard())
          && directory.shouldShed(key.shard(), !waiting.isEmpty());
    }
  }

  /** A KIP-848 heartbeat may also join or leave, and a client that leaves does not try twice. */
  private static boolean isPlainHeartbeat(ClientCall call) {
    return call.request() instanceof HeartbeatRequestData
        || (call.request() instanceof ConsumerGroupHeartbeatRequestData beat
            && beat.memberEpoch() > 0);
  }

  private static boolean deservesAnotherTry(ClientCall call, Status status) {
    return switch (status) {
      case OUTCOME_UNKNOWN -> isRepeatable(call);
      case NO_LEADER, OVERLOADED -> ClientCall.isFarewell(call.request());
      default -> false;
    };
  }

  /**
   * Whether a request that may have taken effect can be sent again. A commit or a deletion cannot:
   * the second would undo whatever was acknowledged in between. A KIP-848 heartbeat holds only what
   * has changed, so its repeat would fence the member. In each case the client knows what to do.
   */
  private static boolean isRepeatable(ClientCall call) {
    return switch (call.request()) {
      case OffsetCommitRequestData _, OffsetDeleteRequestData _, DeleteGroupsRequestData _ -> false;
      case ConsumerGroupHeartbeatRequestData beat -> beat.memberEpoch() <= 0;
      // Named by its instance id alone, the member that leaves could be a later one.
      case LeaveGroupRequestData leave ->
          leave.members().stream().noneMatch(member -> member.memberId().isEmpty());
      default -> true;
    };
  }

  /** The code after which every client repeats this kind of request. */
  private static Errors tryAgain(ApiKeys key) {
    return switch (key) {
      case HEARTBEAT, SYNC_GROUP, OFFSET_COMMIT -> Errors.NOT_COORDINATOR;
      default -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
    };
  }
}
