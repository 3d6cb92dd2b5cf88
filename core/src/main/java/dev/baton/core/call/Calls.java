package dev.baton.core.call;

import dev.baton.core.api.Sender;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Answer;
import dev.baton.core.proto.Call;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves a request here, forwards it to the leader, or holds it until there is one.
 *
 * <p>This is why a handoff gives clients no error. From the seal on, the old leader holds requests
 * and then forwards them in order, and the new leader holds those that come early.
 *
 * <p>Most callers are best off trying another node soon. But a producer without idempotence
 * reorders its batches when it retries, so those are held through any short cut or stall.
 */
public final class Calls {
  public static final int MAX_HOLD_MS = 2_000;

  private static final int MAX_HELD_CALLS = 200_000;
  private static final long EXPIRY_INTERVAL_MS = 50;
  private static final long RETRY_DELAY_MS = 2;

  /** By then a leader that is down for everyone has been replaced. */
  private static final long DETOUR_AFTER_MS = 1_000;

  /** It takes the reply of a service on this node. */
  private final class Pending implements Consumer<Reply> {
    final long id;
    final PartitionId partition;
    final Request request;
    final Consumer<Reply> done;
    long minRouteVersion;
    long holdLeftMs;
    long heldSinceMs;
    long heldForMs;
    boolean mayHaveRun;

    /** Null unless it is a batch without sequence numbers. */
    BatchLines.@Nullable Key line;

    Sender sender = Sender.SELF;

    /** Only the node that a call starts from sends it round, so that it cannot circle. */
    boolean mayDetour;

    boolean detoured;

    /** Takes the answer of the node that it was forwarded to. */
    Consumer<Reply> onAnswer = _ -> {};

    /** When a producer's batch reached this node. Negative for any other call. */
    long producedAtMs = -1;

    Pending(long id, PartitionId partition, Request request, Consumer<Reply> done) {
      this.id = id;
      this.partition = partition;
      this.request = request;
      this.done = done;
      holdLeftMs = isHarmedByRetry() ? NodeDirectory.STALL_MS : MAX_HOLD_MS;
    }

    @Override
    public void accept(Reply reply) {
      retry(this, reply);
    }

    boolean isHarmedByRetry() {
      return request.getRetryHarms() || UnsequencedWrites.isUnsequenced(request);
    }
  }

  /** A node that leads again may have passed its last term's batches on, and get them back late. */
  private record Remote(int node, int leaderEpoch) {}

  private record Served(Leadership term, Service service, Service entrance) {}

  private final Host host;
  private final PartitionMap<Served> served = new PartitionMap<>();

  /** In order of arrival, so that a call that comes back keeps its place. */
  private final Map<PartitionId, Queue<Pending>> held = new LinkedHashMap<>();

  private final Map<Integer, Map<Long, Pending>> forwarded = new HashMap<>();
  private final Map<Integer, Integer> resets = new HashMap<>();
  private final DeadPartitions dead;
  private final BatchLines<Pending> lines = new BatchLines<>(this::resume);
  private final NumberedCalls numbered;

  private final FormerLeaders formerLeaders;
  private final long maxHeldBytes;
  private long lastId;
  private int failedDetours;
  private long longestWriteMs;
  private int heldCalls;
  private long heldBytes;
  private boolean expiryDue;
  private boolean recallDue;

  public Calls(Host host) {
    this.host = host;
    dead = new DeadPartitions(host.scheduler());
    numbered = new NumberedCalls(host);

    formerLeaders = new FormerLeaders(host, numbered);
    maxHeldBytes = host.memory().limit(HeapShare.WRITES_AWAITING_LEADER);
    host.routes()
        .onChange(
            route -> {
              dead.onSignOfLife(Routes.partition(route));
              releaseSoon(Routes.partition(route));
              if (!recallDue && !host.directory().slowNodes().all().isEmpty()) {
                recallDue = true;
                host.scheduler().soon(this::recallFromStarved);
              }
            });
  }

  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    call(partition, request, Sender.SELF, done);
  }

  /** The request is sent, or sent again, only while its sender waits. */
  public void call(PartitionId partition, Request request, Sender sender, Consumer<Reply> done) {
    var pending = new Pending(++lastId, partition, request, done);
    pending.sender = sender;
    pending.line = lineOf(pending, host.node(), 0);
    // Nothing would put plain batches in order again that went by different ways.
    pending.mayDetour = pending.line == null;
    if (request.hasWriter()) {
      formerLeaders.onOwnBatch(partition, request);
    }
    if (Requests.isProduce(request)) {
      pending.producedAtMs = host.scheduler().taskMs();
    }
    try {
      admit(pending);
    } catch (RuntimeException e) {
      // The core may be half changed, so no caller must take this for a fault of its own request.
      throw e instanceof BrokenInvariant ? e : new BrokenInvariant("a call failed: " + e, e);
    }
  }

  /** Loads what the next calls will look up, so that their cache misses overlap. */
  public void prefetch(long[] partitions, int count) {
    served.load(partitions, count);
  }

  /** Leaves it to another node, which must be up, to take the request to the leader. */
  void callThrough(int node, Route route, Request request, Consumer<Reply> done) {
    forward(new Pending(++lastId, Routes.partition(route), request, done), route, node);
  }

  /**
   * Runs {@code done} once the node that is asked can store no more of the writer's earlier
   * batches.
   */
  void awaitFormerLeader(PartitionId partition, AwaitEarlierWrites question, Runnable done) {
    formerLeaders.await(partition, question, done);
  }

  /** Whether a producer waits here while that former leader reads its earlier batches. */
  public boolean awaitsBacklog(int node, PartitionId partition) {
    return formerLeaders.hasBacklog(node, partition);
  }

  /** Waits for the plain batches that are under way here to the partitions of that member. */
  void afterBatchesThatNeed(int member, Runnable done) {
    awaitBatches(member, lastId, host.scheduler().nowMs() + LastWrites.LONGEST_WAIT_MS, done);
  }

  private void awaitBatches(int member, long upToId, long untilMs, Runnable done) {
    boolean isNeeded =
        lines
            .unsettledUpTo(upToId)
            .flatMap(partition -> Stream.ofNullable(host.routes().get(partition)))
            .anyMatch(route -> Routes.nodes(route.getLeg()).contains(member));
    if (isNeeded && host.scheduler().nowMs() < untilMs) {
      host.scheduler().after(EXPIRY_INTERVAL_MS, () -> awaitBatches(member, upToId, untilMs, done));
    } else {
      done.run();
    }
  }

  /** The longest that a producer's batch has waited to be stored, since this was last asked. */
  public long takeLongestWriteMs() {
    long ms = longestWriteMs;
    longestWriteMs = 0;
    return ms;
  }

  public int heldCalls() {
    return heldCalls;
  }

  /** Sends the partition's requests to the service for as long as the term takes writes. */
  public void serve(PartitionId partition, Leadership term, Service service) {
    served.put(
        partition,
        new Served(term, service, StripedService.wrap(host.stripes(), partition, term, service)));
    term.whenEnded(() -> served.remove(partition));
    releaseSoon(partition);
  }

  /** The service that would take the partition's next request, if it is on this node. */
  public @Nullable Service localService(PartitionId partition) {
    Served local = served.get(partition);
    return local != null && local.term().takesWrites() ? local.service() : null;
  }

  public void onCall(Member from, PartitionId partition, Call call) {
    Consumer<Reply> answer = accept(from, call);
    if (answer == null) {
      return;
    }
    if (call.getRequest().hasWriter()
        && formerLeaders.isFenced(from.getNode(), partition, call.getRequest())) {
      answer.accept(FormerLeaders.OVERTAKEN);
      return;
    }
    var pending = new Pending(++lastId, partition, call.getRequest(), answer);
    pending.line = lineOf(pending, from.getNode(), call.getHops());
    pending.minRouteVersion = call.getRouteVersion();
    pending.holdLeftMs = call.getHoldMs();
    if (call.getRequest().getWrite().hasCatalogChange()) {
      // After a reset the caller has sent the change elsewhere, or has given it up.
      int before = resets.getOrDefault(from.getNode(), 0);
      pending.sender = () -> resets.getOrDefault(from.getNode(), 0) == before;
    }
    admit(pending);
  }

  /** Gives what takes the call's reply, or null if it is a repeat, or ahead of its turn. */
  @Nullable Consumer<Reply> accept(Member from, Call call) {
    if (call.getNumber() > 0) {
      return numbered.accept(from, call);
    }
    return reply -> {
      var message = Answer.newBuilder().setId(call.getId()).setReply(reply);
      host.peers().send(from, PeerMessage.newBuilder().setAnswer(message).build());
    };
  }

  public void onAnswer(Member from, Answer answer) {
    if (answer.getNumber() > 0) {
      numbered.onAnswer(from, answer);
      return;
    }
    Map<Long, Pending> calls = forwarded.get(from.getNode());
    Pending pending = calls == null ? null : calls.remove(answer.getId());
    if (pending != null) {
      failedDetours += pending.detoured && Replies.hadNoEffect(answer.getReply()) ? 1 : 0;
      pending.onAnswer.accept(answer.getReply());
    }
  }

  public void onReset(int node) {
    resets.merge(node, 1, Integer::sum);
    Map<Long, Pending> lost = forwarded.remove(node);
    if (lost != null) {
      lost.values().forEach(this::onLost);
    }
    numbered.onReset(node);
    formerLeaders.onReset(node);
    List.copyOf(held.keySet()).forEach(this::releaseSoon);
  }

  /**
   * A starved node keeps its links up, yet takes seconds to read a call and pass it on. So calls to
   * it count as lost once their partition has another leader. A batch without sequence numbers
   * waits for its answer, since a second try would store it twice.
   */
  private void recallFromStarved() {
    recallDue = false;
    SlowNodes slow = host.directory().slowNodes();
    for (int node : slow.all()) {
      Map<Long, Pending> calls = forwarded.get(node);
      if (calls != null && slow.isStarved(node)) {
        List<Pending> lost =
            calls.values().stream()
                .filter(
                    call ->
                        hasLeft(call.partition, node)
                            && !UnsequencedWrites.isUnsequenced(call.request))
                .toList();
        lost.forEach(pending -> calls.remove(pending.id));
        lost.forEach(this::onLost);
      }
    }
  }

  private void onLost(Pending pending) {
    if (pending.line == null) {
      retry(pending, Replies.of(Status.OUTCOME_UNKNOWN));
    } else {
      pending.onAnswer.accept(Replies.of(Status.OUTCOME_UNKNOWN));
    }
  }

  private boolean hasLeft(PartitionId partition, int node) {
    Route route = host.routes().get(partition);
    return route != null && route.getLeader() != node;
  }

  private void admit(Pending pending) {
    if ((!held.isEmpty() && held.containsKey(pending.partition)) || !dispatch(pending)) {
      if (pending.producedAtMs >= 0 && dead.refuses(pending.partition, pending.isHarmedByRetry())) {
        pending.done.accept(noLeader(pending.partition));
      } else if (heldCalls >= MAX_HELD_CALLS
          || (heldBytes >= maxHeldBytes && Requests.isProduce(pending.request))) {
        pending.done.accept(Replies.of(Status.OVERLOADED, "too many requests await a leader"));
      } else {
        hold(pending);
      }
    }
  }

  /** Returns false if the call must wait. */
  private boolean dispatch(Pending pending) {
    if (!pending.sender.isWaiting()) {
      finish(pending, Replies.of(Status.NO_LEADER, Sender.GAVE_UP));
      return true;
    }
    Served local = served.get(pending.partition);
    BatchLines.Key line = pending.line;
    if (line != null && lines.delays(line, pending.id, pending, placeOf(pending.partition))) {
      return true;
    }
    if (line != null && endsWithItsQuorum(pending.partition)) {
      finish(pending, noLeader(pending.partition));
      return true;
    }
    if (local != null) {
      // A plain batch that is appended with no quorum gets no outcome, and may be stored twice.
      if (!local.term().takesWrites() || (line != null && !local.term().hasQuorumThatStays())) {
        return false;
      }
      dead.onSignOfLife(pending.partition);
      if (line == null) {
        local.entrance().handle(pending.request, pending);
      } else {
        lines.onSent(line, pending.id, local.term());
        local.entrance().handle(pending.request, reply -> leaveLine(line, pending, reply, true));
      }
      return true;
    }
    Route route = host.routes().get(pending.partition);
    if (route == null ? host.routes().isPurged(pending.partition) : route.getDeleted()) {
      pending.done.accept(Replies.of(Status.NOT_FOUND, "the partition has been deleted"));
      return true;
    }
    if (route == null
        || route.getVersion() < pending.minRouteVersion
        || route.getLeader() == host.node()) {
      return false;
    }
    if (!host.directory().isUp(route.getLeader())) {
      return pending.mayDetour && detour(pending, route);
    }
    dead.onSignOfLife(pending.partition);
    forward(pending, route, route.getLeader());
    return true;
  }

  /** To hold a batch then would only delay this node's own stop. */
  private boolean endsWithItsQuorum(PartitionId partition) {
    Route route = host.directory().isStopping(host.node()) ? host.routes().get(partition) : null;
    return route != null
        && 2 * Routes.nodes(route.getLeg()).stream().filter(host.directory()::isLeaving).count()
            >= route.getLeg().getMembersCount();
  }

  private static BatchLines.@Nullable Key lineOf(Pending pending, int from, int hops) {
    return UnsequencedWrites.isUnsequenced(pending.request)
        ? new BatchLines.Key(pending.partition, from, hops)
        : null;
  }

  /** The term or the node that would take the partition's next batch, if any. */
  private @Nullable Object placeOf(PartitionId partition) {
    Served local = served.get(partition);
    if (local != null) {
      return local.term().takesWrites() ? local.term() : null;
    }
    Route route = host.routes().get(partition);
    return route != null && host.directory().isUp(route.getLeader())
        ? new Remote(route.getLeader(), route.getLeaderEpoch())
        : null;
  }

  private void leaveLine(BatchLines.Key line, Pending pending, Reply reply, boolean mayReturn) {
    if (mayReturn && reply.getStatus() == Status.NO_LEADER) {
      lines.onReturned(line, pending.id, pending);
    } else {
      lines.onAnswered(line, pending.id, Replies.isOk(reply));
      finish(pending, reply);
    }
  }

  private void resume(Pending pending, boolean overtaken) {
    if (overtaken) {
      finish(pending, noLeader(pending.partition));
    } else {
      holdForRetry(pending);
    }
  }

  /** One broken link must not keep a node from a partition. */
  private boolean detour(Pending pending, Route route) {
    int way =
        isForSharedState(pending.partition, pending.request) || pending.request.hasGroup()
            ? anyWayTo(route)
            : host.directory().isLed(route) ? host.directory().wayTo(route) : 0;
    if (way != 0) {
      pending.detoured = true;
      host.observer().on(Observer.Event.CALL_DETOURED, pending.partition);
      forward(pending, route, way);
    }
    return way != 0;
  }

  /**
   * A node cannot serve without control and the catalog, nor list groups without their
   * coordinators, so it tries even a node that may not reach them. After a failure it tries
   * another.
   */
  private int anyWayTo(Route route) {
    NodeDirectory directory = host.directory();
    if (host.scheduler().nowMs() - directory.changedAtMs(route.getLeader()) < DETOUR_AFTER_MS) {
      return 0;
    }
    List<Integer> ways =
        Stream.concat(
                Routes.nodes(route.getLeg()).stream(),
                directory.nodesOf(host.cluster()).stream().map(NodeInfo::getId))
            .filter(node -> node != host.node() && directory.isUp(node))
            .distinct()
            .toList();
    return ways.isEmpty() ? 0 : ways.get(Math.floorMod(failedDetours, ways.size()));
  }

  private void forward(Pending pending, Route route, int node) {
    Records batch = pending.request.getWrite().getRecords();
    host.observer().on(Observer.Event.CALL_FORWARDED, pending.partition);
    Call.Builder call =
        Call.newBuilder()
            .setId(pending.id)
            .setRouteVersion(route.getVersion())
            .setHoldMs((int) pending.holdLeftMs)
            .setRequest(pending.request);
    if (Requests.isProduce(pending.request)) {
      host.observer().on(Observer.Event.WRITE_FORWARDED, pending.partition);
      // A batch that is served where it arrived gets this from its leader, which copies it anyway.
      if (batch.getReceivedBy() == 0) {
        call.getRequestBuilder().getWriteBuilder().getRecordsBuilder().setReceivedBy(host.node());
      }
    }
    BatchLines.Key line = pending.line;
    // A batch whose hops an earlier release has not counted could come round and wait for itself.
    if (line != null && (line.from() == host.node() || line.hops() > 0)) {
      call.setHops(line.hops() + 1);
      lines.onSent(line, pending.id, new Remote(node, route.getLeaderEpoch()));
      pending.onAnswer = reply -> leaveLine(line, pending, reply, false);
    } else {
      pending.onAnswer = reply -> finish(pending, reply);
    }
    if (line != null) {
      numbered.send(node, route.getPartition(), call, pending.onAnswer);
      return;
    }
    forwarded.computeIfAbsent(node, _ -> new LinkedHashMap<>()).put(pending.id, pending);
    host.peers()
        .send(
            node,
            PeerMessage.newBuilder().setPartition(route.getPartition()).setCall(call).build());
  }

  /** Tries the next leader if this one has gone, and if a second try can do no harm. */
  private void retry(Pending pending, Reply reply) {
    boolean unknown = reply.getStatus() == Status.OUTCOME_UNKNOWN;
    pending.mayHaveRun |= unknown;
    if (pending.holdLeftMs > 0
        && (reply.getStatus() == Status.NO_LEADER || (unknown && isRepeatable(pending.request)))) {
      holdForRetry(pending);
    } else {
      finish(pending, reply);
    }
  }

  private void holdForRetry(Pending pending) {
    if (!held.containsKey(pending.partition)) {
      host.scheduler().after(RETRY_DELAY_MS, () -> release(pending.partition));
    }
    hold(pending);
  }

  private void finish(Pending pending, Reply reply) {
    if (pending.producedAtMs >= 0) {
      long waitMs = host.scheduler().taskMs() - pending.producedAtMs;
      host.observer().timed(Observer.Timing.WRITE, waitMs);
      if (waitMs > longestWriteMs && Replies.isOk(reply)) {
        longestWriteMs = waitMs;
      }
    }
    if (pending.heldForMs > 0) {
      host.observer().timed(Observer.Timing.HOLD, pending.heldForMs);
    }
    pending.done.accept(
        Replies.hadNoEffect(reply) && pending.mayHaveRun
            ? Replies.of(Status.OUTCOME_UNKNOWN)
            : reply);
  }

  private static boolean isForSharedState(PartitionId partition, Request request) {
    return request.hasBarrier()
        ? partition.isControl() || partition.equals(PartitionId.CATALOG)
        : request.getWrite().hasCatalogChange() || request.getWrite().hasControlChange();
  }

  private static boolean isRepeatable(Request request) {
    return !request.hasGroup() && !UnsequencedWrites.isUnsequenced(request);
  }

  private void hold(Pending pending) {
    pending.heldSinceMs = host.scheduler().nowMs();
    heldCalls++;
    heldBytes += pending.request.getSerializedSize();
    held.computeIfAbsent(
            pending.partition, _ -> new PriorityQueue<>(Comparator.comparingLong(call -> call.id)))
        .add(pending);
    if (!expiryDue) {
      expiryDue = true;
      host.scheduler().after(EXPIRY_INTERVAL_MS, this::expire);
    }
  }

  private void releaseSoon(PartitionId partition) {
    if (held.containsKey(partition)) {
      host.scheduler().soon(() -> release(partition));
    }
  }

  /** Gives each held call another try, in order, and gives up on those held too long. */
  private void release(PartitionId partition) {
    Queue<Pending> calls = held.remove(partition);
    if (calls == null) {
      return;
    }
    heldCalls -= calls.size();
    long nowMs = host.scheduler().nowMs();
    var expired = new ArrayList<Pending>();
    for (Pending pending = calls.poll(); pending != null; pending = calls.poll()) {
      heldBytes -= pending.request.getSerializedSize();
      // A batch is not refused for a stall of this node, after which its leader is soon in reach.
      long mostMs = Requests.isProduce(pending.request) ? 2 * EXPIRY_INTERVAL_MS : Long.MAX_VALUE;
      pending.holdLeftMs -= Math.min(nowMs - pending.heldSinceMs, mostMs);
      pending.heldForMs += nowMs - pending.heldSinceMs;
      if (pending.holdLeftMs <= 0) {
        expired.add(pending);
      } else if (held.containsKey(partition) || !dispatch(pending)) {
        hold(pending);
      }
    }
    for (Pending pending : expired) {
      host.observer().on(Observer.Event.CALL_TIMED_OUT, partition);
      if (pending.producedAtMs >= 0) {
        dead.onTimedOut(partition, pending.isHarmedByRetry());
      }
      finish(pending, noLeader(partition));
    }
  }

  private static Reply noLeader(PartitionId partition) {
    return Replies.of(Status.NO_LEADER, "partition " + partition + " has no leader");
  }

  private void expire() {
    expiryDue = false;
    List.copyOf(held.keySet()).forEach(this::release);
  }
}
