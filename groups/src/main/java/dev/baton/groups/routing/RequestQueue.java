package dev.baton.groups.routing;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Asker;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.RefusedCommits;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * Carries one connection's requests to one shard's coordinator, one at a time. So a request that a
 * closing coordinator hands back can go to the next one with no risk of overtaking, and the client
 * sees no error.
 *
 * <p>Its length is limited by the number of requests that a connection may have unanswered.
 */
public final class RequestQueue implements PendingRequest.Caller {
  public static final int MAX_REQUEST_BYTES = 4 << 20;

  /** How long after its first loss a request is still repeated. */
  static final long REPEAT_FOR_MS = 2_000;

  /** Within the 30 s that clients wait for an answer. The coordinator spares one that is back. */
  private static final long REPEAT_LONG_FOR_MS = 20_000;

  private static final long REPEAT_PAUSE_MS = 10;

  private static final long HOLD_CHECK_MS = 50;

  private record Job(ClientCall call, Asker asker, Consumer<ApiMessage> done) {
    Job with(ClientCall other) {
      return new Job(other, asker, done);
    }

    /** The job for the refused part of its commit, whose answer completes the whole. */
    Job part(RefusedCommits refused) {
      return new Job(
          call.with(refused.request()), asker, answer -> done.accept(refused.complete(answer)));
    }
  }

  private final Broker broker;
  private final CoordinatorLocator locator;
  private final PartitionId shard;
  private final boolean pipelines;
  private final Queue<Job> waiting = new ArrayDeque<>(0);
  private final SeekCheck seeks = new SeekCheck();
  private final AwaitedRetries retries = new AwaitedRetries();

  /** What each request takes with it as it arrives. */
  private Origin origin;

  /** Not null until the queue is idle. */
  private @Nullable Job current;

  private boolean merged;
  private boolean shed;
  private boolean mustReconnect;
  private long giveUpMs;
  private long transactionalRequests;

  /** Joins that have been answered with no sync after them yet, and when the oldest was. */
  private int unsyncedJoins;

  private long joinedAtMs;

  RequestQueue(
      Broker broker,
      CoordinatorLocator locator,
      PartitionId shard,
      Origin origin,
      boolean pipelines) {
    this.pipelines = pipelines;
    this.broker = broker;
    this.locator = locator;
    this.shard = shard;
    this.origin = origin;
  }

  PartitionId shard() {
    return shard;
  }

  boolean mustReconnect() {
    return mustReconnect;
  }

  boolean wasSentAway() {
    return shed;
  }

  public void send(
      RequestHeader header, ApiMessage request, Asker asker, Consumer<ApiMessage> done) {
    String clientId = Objects.requireNonNullElse(header.clientId(), "");
    if (!clientId.equals(origin.getClientId())) {
      origin = origin.toBuilder().setClientId(clientId).build();
    }
    if (shed && locator.localCoordinator(shard) != null) {
      shed = false;
      seeks.onSearch();
    }
    origin = retries.take(header.apiKey(), asker.sender(), origin);
    if (request instanceof SyncGroupRequestData && unsyncedJoins > 0) {
      takeForSync();
    }
    long nowMs = broker.scheduler().nowMs();
    if (request instanceof OffsetCommitRequestData && seeks.isCalm(nowMs) != origin.getCalm()) {
      origin = origin.toBuilder().setCalm(!origin.getCalm()).build();
    } else if (request instanceof JoinGroupRequestData) {
      seeks.onSearch();
    }
    var call = new ClientCall(origin, header.apiVersion(), request, nowMs);
    if (ClientCall.mayHaveLargeAnswer(request)) {
      call =
          call.from(origin.toBuilder().setAnswerLimitBytes(asker.room().nextPartBytes()).build());
    }
    if (ClientCall.isTransactional(request)) {
      call = call.from(origin.toBuilder().setRequestNumber(++transactionalRequests).build());
    }
    if (asker.mayBeForced()) {
      call = call.from(call.origin().toBuilder().setMayBeForced(true).build());
    }
    if (asker.admin()) {
      call = call.from(call.origin().toBuilder().setAdmin(true).build());
    }
    if (asker.rejoinsToFollow() && !call.isRoutine()) {
      call = call.from(call.origin().toBuilder().setRejoinsToFollow(true).build());
    }
    var job = new Job(call, asker, done);
    if (current == null) {
      start(job);
    } else {
      waiting.add(job);
    }
  }

  @Override
  public boolean isAlone() {
    return !merged && waiting.isEmpty();
  }

  @Override
  public void answered(ApiMessage response, @Nullable Token refusedAsLate) {
    Job job = requireNonNull(current);
    ClientCall call = job.call();
    if (refusedAsLate != null) {
      awaitSignOfLife(call, refusedAsLate);
    }
    if (call.origin().getRejoinsToFollow()
        && response instanceof JoinGroupResponseData joined
        && joined.errorCode() == Errors.NONE.code()
        && unsyncedJoins++ == 0) {
      joinedAtMs = broker.scheduler().nowMs();
    }
    RefusedCommits fenced = RefusedCommits.of(call.request(), response, RefusedCommits.FENCED);
    RefusedCommits lower = seeks.toHold(call, job.asker(), response);
    if (fenced != null) {
      repeat(job.part(fenced));
    } else if (lower != null) {
      hold(job.part(lower), lower.request());
    } else {
      finish(shedsByCommit(job) ? call.failure(Errors.NOT_COORDINATOR) : response);
    }
  }

  /** See {@link SeekCheck}. */
  private void hold(Job job, OffsetCommitRequestData lower) {
    current = job;
    ClientCall call = job.call();
    long nowMs = broker.scheduler().nowMs();
    if (waiting.stream().anyMatch(it -> SeekCheck.passes(it.call().request(), lower))) {
      finish(call.failure(seeks.onRepeat(job.asker(), nowMs)));
    } else if (nowMs - call.receivedAtMs() < SeekCheck.HOLD_MS) {
      broker.scheduler().after(HOLD_CHECK_MS, () -> hold(job, lower));
    } else {
      repeat(job.with(call.from(call.origin().toBuilder().setKeepsOrder(true).build())));
    }
  }

  /**
   * Admin clients keep their connections for long, and most do not repeat a refused request. One
   * that still waits now has not given the request up, so this node repeats it in its place.
   */
  @Override
  public void doubted(Token now) {
    Job job = requireNonNull(current);
    job.asker().sender().probe();
    broker.scheduler().after(Sender.CLOSE_LAG_MS, () -> confirm(job, now));
  }

  private void confirm(Job job, Token now) {
    if (job.asker().sender().isBeingProbed()) {
      broker.scheduler().after(REPEAT_PAUSE_MS, () -> confirm(job, now));
      return;
    }
    Origin.Builder next = job.call().origin().toBuilder().setCanConfirm(false);
    if (job.asker().sender().isWaiting()) {
      next.setConfirmedEpoch(now.getShardEpoch()).setConfirmedCounter(now.getCounter());
    }
    repeat(job.with(job.call().from(next.build())));
  }

  @Override
  public void tooLarge() {
    Job job = requireNonNull(current);
    job.asker().room().exceed();
    finish(job.call().failure(Errors.MESSAGE_TOO_LARGE));
  }

  /** The coordinator on this node has given the request up. */
  @Override
  public void failed(Status status) {
    if (status == Status.NO_LEADER) {
      forward();
    } else {
      lost(status);
    }
  }

  private void start(Job first) {
    Job job = withFollowingCommits(first);
    current = job;
    giveUpMs = Long.MAX_VALUE;
    if (isPlainHeartbeat(job.call())
        && locator.shouldShed(shard, Math.max(sparedMs(job), busyMs()))) {
      shed = true;
      seeks.onSearch();
      finish(job.call().failure(Errors.NOT_COORDINATOR));
    } else {
      attempt();
    }
  }

  private static long sparedMs(Job job) {
    long sparedMs = job.asker().sparedMs();
    return job.call().key() == ApiKeys.HEARTBEAT || sparedMs == Asker.FOR_GOOD ? sparedMs : 0;
  }

  private void attempt() {
    ClientCall call = requireNonNull(current).call();
    PendingRequest.Handler coordinator = locator.localCoordinator(shard);
    if (coordinator == null) {
      forward();
    } else if (call.isRoutine() || call.encode().size() <= MAX_REQUEST_BYTES) {
      coordinator.handle(PendingRequest.local(call, this));
    } else {
      finish(call.failure(Errors.MESSAGE_TOO_LARGE));
    }
  }

  private void forward() {
    ClientCall call = requireNonNull(current).call();
    if (isAlone() && CoordinatorLocator.isNamedByKafka(broker)) {
      call = call.from(call.origin().toBuilder().setRetriesInPlace(true).build());
    }
    forward(call);
  }

  private void forward(ClientCall call) {
    ByteString bytes = call.encode();
    if (bytes.size() > MAX_REQUEST_BYTES) {
      finish(call.failure(Errors.MESSAGE_TOO_LARGE));
      return;
    }
    broker.call(
        shard,
        Request.newBuilder().setGroup(bytes).build(),
        reply -> {
          if (Replies.isOk(reply)) {
            locator.onAnswered(shard);
            Token token = reply.getCommit().getToken();
            locator.tokens(shard).hear(token, broker.scheduler().nowMs());
            answered(
                call.decodeResponse(reply.getGroup()), reply.getRefusedAsLate() ? token : null);
          } else if (reply.getRefusedAsLate()) {
            doubted(reply.getCommit().getToken());
          } else if (reply.getReason().equals(PendingRequest.TOO_LARGE)) {
            tooLarge();
          } else {
            lost(reply.getStatus());
          }
        });
  }

  private void lost(Status status) {
    Job job = requireNonNull(current);
    if (status == Status.NO_LEADER) {
      locator.onMissed(shard);
    }
    if (status == Status.OUTCOME_UNKNOWN
        && (!isRepeatable(job.call()) || ClientCall.isLeave(job.call().request()))) {
      disownRequestsSoFar();
    }
    if (deservesAnotherTry(job.call(), status)) {
      repeat(job);
    } else {
      finish(job.call().failure(tryAgain(job.call().key())));
    }
  }

  /** One of them may still be on its way, and must not pass for this connection's latest. */
  private void disownRequestsSoFar() {
    long connection = origin.getConnection() + 1;
    origin = origin.toBuilder().setConnection(connection).build();
    for (int left = waiting.size(); left > 0; left--) {
      Job job = waiting.remove();
      Origin renamed = job.call().origin().toBuilder().setConnection(connection).build();
      waiting.add(job.with(job.call().from(renamed)));
    }
  }

  /**
   * A client that answers a refusal with a retry has not abandoned its connection. But where
   * commits are pipelined, the next may be as old as the last, and only a new connection shows
   * life.
   *
   * <p>Clients that share an offset without being members are spared that while their coordinator
   * stays, or each one's new connection would shut the others out in turn.
   */
  private void awaitSignOfLife(ClientCall refused, Token token) {
    boolean commit = refused.key() == ApiKeys.OFFSET_COMMIT;
    boolean member =
        refused.request() instanceof OffsetCommitRequestData request
            && request.generationIdOrMemberEpoch() >= 0;
    if (commit && pipelines && (member || !openedInLocalTerm())) {
      mustReconnect = true;
    } else if (isAlone()) {
      // Java and all members go to the coordinator when told to, and need no token to stay here.
      // A producer's requests are judged by tokens alone.
      boolean stays =
          (!origin.getJava() && !member)
              || ClientCall.isTransactional(refused.request())
              || CoordinatorLocator.isNamedByKafka(broker);
      retries.await(refused.key(), broker.scheduler().nowMs(), stays ? token : null);
    }
  }

  private boolean openedInLocalTerm() {
    PendingRequest.Handler coordinator = locator.localCoordinator(shard);
    return coordinator != null && coordinator.term().openedAtMs() <= origin.getOpenedAtMs();
  }

  /**
   * A member syncs only once it has read its join's answer, so all that follows was sent after
   * that. kafkajs rejoins by a connection that is older than its last commit.
   */
  private void takeForSync() {
    unsyncedJoins--;
    Token after = locator.tokenAt(shard, joinedAtMs);
    origin =
        origin.toBuilder()
            .setAfterEpoch(after.getShardEpoch())
            .setAfterCounter(after.getCounter())
            .build();
  }

  private void repeat(Job job) {
    Scheduler scheduler = broker.scheduler();
    current = job.with(job.call().repeatedAt(scheduler.nowMs()));
    if (scheduler.nowMs() < giveUpMs) {
      long spanMs = isSentOnlyOnce(job) ? REPEAT_LONG_FOR_MS : REPEAT_FOR_MS;
      giveUpMs = Math.min(giveUpMs, scheduler.nowMs() + spanMs);
      scheduler.after(REPEAT_PAUSE_MS, this::attempt);
    } else {
      finish(job.call().failure(tryAgain(job.call().key())));
    }
  }

  /** No client repeats a leave, and kafkajs gives its transaction up at the first error. */
  private static boolean isSentOnlyOnce(Job job) {
    ApiMessage request = job.call().request();
    return ClientCall.isLeave(request)
        || (ClientCall.isTransactional(request) && job.asker().rejoinsToFollow());
  }

  private void finish(ApiMessage response) {
    Job job = requireNonNull(current);
    if (response instanceof OffsetCommitResponseData results) {
      seeks.onAnswer(results, broker.scheduler().nowMs());
    }
    if (waiting.isEmpty()) {
      current = null;
    } else {
      broker.scheduler().soon(() -> start(waiting.remove()));
    }
    job.done().accept(response);
  }

  /** Commits that queued up travel as one, so a client can commit faster than a round trip. */
  private Job withFollowingCommits(Job first) {
    merged = false;
    if (!(first.call().request() instanceof OffsetCommitRequestData commit) || waiting.isEmpty()) {
      return first;
    }
    var commits = new MergedCommits(commit, first.done());
    while (!waiting.isEmpty()
        && waiting.element().call().version() == first.call().version()
        && waiting.element().call().request() instanceof OffsetCommitRequestData next
        && commits.accepts(next)) {
      commits.add(next, waiting.remove().done());
      merged = true;
    }
    return merged
        ? new Job(first.call().with(commits.request()), first.asker(), commits::answer)
        : first;
  }

  /**
   * A consumer that assigns its own partitions never heartbeats, so only a commit can send it away.
   * That commit has been stored by now, in case the client does not repeat it.
   */
  private boolean shedsByCommit(Job job) {
    return job.call().request() instanceof OffsetCommitRequestData commit
        && commit.generationIdOrMemberEpoch() < 0
        && locator.hasLeftForGood(shard)
        && locator.shouldShed(shard, Math.max(job.asker().sparedMs(), busyMs()));
  }

  private long busyMs() {
    return waiting.isEmpty() ? 0 : CoordinatorLocator.SHED_PATIENCE_MS;
  }

  /** A KIP-848 heartbeat may also join or leave, and a client that leaves does not try twice. */
  private static boolean isPlainHeartbeat(ClientCall call) {
    return call.request() instanceof HeartbeatRequestData
        || (call.request() instanceof ConsumerGroupHeartbeatRequestData beat
            && beat.memberEpoch() > 0);
  }

  private static boolean deservesAnotherTry(ClientCall call, Status status) {
    if (ClientCall.isTransactional(call.request())) {
      return true;
    }
    return switch (status) {
      case OUTCOME_UNKNOWN -> isRepeatable(call);
      // No client repeats a leave, and Java does not repeat an asynchronous commit.
      case NO_LEADER -> ClientCall.isLeave(call.request()) || call.key() == ApiKeys.OFFSET_COMMIT;
      case OVERLOADED -> ClientCall.isLeave(call.request());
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
      case LeaveGroupRequestData leave -> !ClientCall.mayNameLaterMember(leave);
      default -> true;
    };
  }

  /** The code after which every client repeats this kind of request. */
  private Errors tryAgain(ApiKeys key) {
    return switch (key) {
      case HEARTBEAT, SYNC_GROUP, OFFSET_COMMIT -> Errors.NOT_COORDINATOR;
      case LIST_GROUPS, LIST_TRANSACTIONS -> Errors.COORDINATOR_LOAD_IN_PROGRESS;
      default ->
          locator.isOutOfReach(shard)
              ? Errors.NOT_COORDINATOR
              : Errors.COORDINATOR_LOAD_IN_PROGRESS;
    };
  }
}
