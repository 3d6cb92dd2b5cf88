package dev.baton.groups;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.groups.adopted.ImportGate;
import dev.baton.groups.adopted.ImportedCommits;
import dev.baton.groups.adopted.OffsetCopies;
import dev.baton.groups.adopted.PageWriter;
import dev.baton.groups.adopted.SourceGate;
import dev.baton.groups.offsets.CommitCollector;
import dev.baton.groups.offsets.Committers;
import dev.baton.groups.offsets.GroupTopicIndex;
import dev.baton.groups.offsets.OffsetCleaner;
import dev.baton.groups.offsets.OffsetReader;
import dev.baton.groups.offsets.OffsetStore;
import dev.baton.groups.offsets.OffsetWriter;
import dev.baton.groups.offsets.PendingOffsets;
import dev.baton.groups.offsets.TransactionalCommits;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.Term;
import dev.baton.groups.shard.Evictions;
import dev.baton.groups.shard.ImportedMembers;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.Membership;
import dev.baton.groups.shard.Sequencer;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.shard.StartingPoints;
import dev.baton.groups.transactions.RequestOrder;
import dev.baton.groups.transactions.ServedClock;
import dev.baton.groups.transactions.TransactionCoordinator;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.jspecify.annotations.Nullable;

/** One term of a shard's coordinator: it puts the parts together, and gives each its requests. */
final class ShardCoordinator implements GroupShard.Coordinator, PendingRequest.Handler {
  private static final Set<ApiKeys> MEMBERSHIP =
      Set.of(
          ApiKeys.JOIN_GROUP,
          ApiKeys.SYNC_GROUP,
          ApiKeys.HEARTBEAT,
          ApiKeys.LEAVE_GROUP,
          ApiKeys.CONSUMER_GROUP_HEARTBEAT);

  /** These need nothing of the shard's groups. */
  private static final Set<ApiKeys> TRANSACTIONS =
      Set.of(
          ApiKeys.INIT_PRODUCER_ID,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.ADD_OFFSETS_TO_TXN,
          ApiKeys.END_TXN,
          ApiKeys.DESCRIBE_TRANSACTIONS,
          ApiKeys.LIST_TRANSACTIONS);

  private final GroupShard shard;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final Sequencer sequencer;
  private final Membership membership;
  private final StartingPoints starts;
  private final OffsetWriter writer;
  private final OffsetReader reader;
  private final GroupAdmin admin;
  private final CommitCollector collector;
  private final ServedClock clock;
  private final TransactionCoordinator transactions;
  private final PendingOffsets pendingOffsets;
  private final TransactionalCommits transactionalCommits;
  private final ImportGate gate;
  private final PageWriter pages;
  private final SourceGate sourceGate;

  /** The requests that wait for the groups to load: at most one for each connection. */
  private final Queue<PendingRequest> early = new ArrayDeque<>(0);

  /** The same for those that need the topic index, while it is being collected. */
  private final Queue<PendingRequest> awaitingIndex = new ArrayDeque<>(0);

  private boolean loaded;
  private boolean indexed;

  ShardCoordinator(GroupShard shard, long sweepIntervalMs) {
    this.shard = shard;
    Broker broker = shard.broker();
    log = new ShardLog(shard);
    kafka = new KafkaShard(shard, log);
    var topicIndex = new GroupTopicIndex(shard, log);
    sequencer = new Sequencer(shard);
    var store = new OffsetStore(shard, log);
    var committers = new Committers(log, topicIndex, store, sequencer);
    starts = new StartingPoints(shard, log, kafka);
    var evictions = new Evictions(shard, log);
    membership = new Membership(shard, log, kafka, sequencer, starts, evictions);
    clock = new ServedClock(shard, log);
    var order = new RequestOrder(sequencer);
    transactions = new TransactionCoordinator(shard, log, clock, order);
    pendingOffsets = new PendingOffsets(shard, log, clock, topicIndex, committers);
    transactionalCommits =
        new TransactionalCommits(
            broker, log, kafka, topicIndex, committers, pendingOffsets, order, clock);
    writer =
        new OffsetWriter(
            broker,
            log,
            kafka,
            topicIndex,
            store,
            sequencer,
            committers,
            starts,
            evictions,
            pendingOffsets);
    reader =
        new OffsetReader(broker, log, kafka, topicIndex, store, starts, evictions, pendingOffsets);
    var cleaner = new OffsetCleaner(shard, log, topicIndex, store);
    admin =
        new GroupAdmin(
            broker,
            log,
            kafka,
            topicIndex,
            cleaner,
            committers,
            store,
            starts,
            pendingOffsets,
            sweepIntervalMs);
    collector = new CommitCollector(shard, log, topicIndex, this::onIndexDelayed, this::onIndexed);
    gate = new ImportGate(shard, log, this::handle);
    var imported = new ImportedCommits(broker, log, committers, sequencer);
    pages = new PageWriter(broker, log, gate, new ImportedMembers(kafka), imported);
    var copies = new OffsetCopies(broker, topicIndex, store, committers, imported);
    sourceGate = new SourceGate(shard, log, kafka, copies, this::admit);
    transactions.start();
    kafka.load(shard, this::start);
  }

  private void start() {
    membership.start();
    pendingOffsets.start();
    collector.start();
    takeUpEarlyRequests();
  }

  private void onIndexed() {
    indexed = true;
    admin.start();
    sourceGate.start();
    takeUp(awaitingIndex, this::handle);
  }

  private void onIndexDelayed() {
    takeUp(awaitingIndex, PendingRequest::tryLater);
  }

  private static void takeUp(Queue<PendingRequest> waiting, Consumer<PendingRequest> step) {
    for (int left = waiting.size(); left > 0; left--) {
      step.accept(waiting.remove());
    }
  }

  private void takeUpEarlyRequests() {
    loaded = true;
    takeUp(early, this::handle);
  }

  @Override
  public void handle(ByteString request, Consumer<Reply> done) {
    GroupCall call = readable(request);
    if (call == null) {
      done.accept(Replies.refused("The group request comes from a newer version of Baton."));
    } else if (call.hasImportPage() && indexed) {
      pages.write(call.getImportPage(), done);
    } else if (call.hasSource() && indexed) {
      sourceGate.answer(call.getSource(), done);
    } else if (call.hasImportPage() || call.hasSource()) {
      done.accept(Replies.of(Status.OVERLOADED, "the shard's groups are loading"));
    } else if (call.hasStartAtEnd() && loaded && !log.isEnded()) {
      starts.onStartAtEnd(call.getStartAtEnd());
      done.accept(Replies.of(Status.OK));
    } else if (call.hasStartAtEnd()) {
      done.accept(Replies.of(Status.NO_LEADER));
    } else if (!call.hasTransaction()) {
      handle(PendingRequest.forwarded(call, sequencer::next, done));
    } else if (call.getTransaction().hasMarker()) {
      pendingOffsets.mark(call.getTransaction().getMarker(), done);
    } else {
      shard.countRequest();
      transactions.handle(call.getTransaction(), done);
    }
  }

  @Override
  public void resolve(Request.Resolve question, Consumer<Reply> done) {
    transactions.resolve(question, done);
  }

  @Override
  public void abortUndecided(Request.Loss loss, Consumer<Reply> done) {
    transactions.abortUndecided(loss, done);
  }

  @Override
  public Term term() {
    return sequencer.term();
  }

  @Override
  public void handle(PendingRequest pending) {
    try {
      if (log.isEnded()) {
        pending.fail(Status.NO_LEADER);
      } else if (TRANSACTIONS.contains(pending.call().key())) {
        shard.countRequest();
        log.step(pending, () -> transactions.handle(pending));
      } else if (gate.holds(pending)) {
        shard.countRequest();
      } else if (!loaded) {
        early.add(pending);
      } else if (!indexed && !MEMBERSHIP.contains(pending.call().key())) {
        awaitingIndex.add(pending);
      } else if (!sourceGate.holds(pending)) {
        admit(pending);
      }
    } catch (RuntimeException e) {
      // It may have left the term half changed, so it must cost more than the client's connection.
      throw new BrokenInvariant("A group coordinator failed: " + e, e);
    }
  }

  private void admit(PendingRequest pending) {
    if (log.isCatalogBehind()) {
      log.stepWithCurrentCatalog(pending, () -> dispatch(pending));
    } else {
      shard.countRequest();
      log.step(pending, () -> dispatch(pending));
    }
  }

  @Override
  public long heapBytes() {
    return kafka.budget().coordinatorBytes();
  }

  @Override
  public long rowBytes() {
    return shard.rowBytes();
  }

  @Override
  public boolean isLoaded() {
    return loaded;
  }

  @Override
  public void close() {
    log.end();
    kafka.close();
    admin.close();
    clock.close();
    membership.close();
    gate.close();
    sourceGate.close();
    takeUp(awaitingIndex, this::handle);
    takeUpEarlyRequests();
  }

  private void dispatch(PendingRequest pending) {
    switch (pending.call().request()) {
      case OffsetCommitRequestData commit -> writer.commit(pending, commit);
      case TxnOffsetCommitRequestData commit -> transactionalCommits.commit(pending, commit);
      case HeartbeatRequestData beat -> membership.heartbeat(pending, beat);
      case ConsumerGroupHeartbeatRequestData beat -> membership.heartbeat(pending, beat);
      case JoinGroupRequestData join -> membership.join(pending, join);
      case SyncGroupRequestData _ -> membership.sync(pending, (SyncGroupRequest) pending.request());
      case LeaveGroupRequestData _ ->
          membership.leave(pending, (LeaveGroupRequest) pending.request());
      case OffsetFetchRequestData _ ->
          reader.fetch(pending, (OffsetFetchRequest) pending.request());
      case OffsetDeleteRequestData delete -> writer.delete(pending, delete);
      case ListGroupsRequestData list -> admin.list(pending, list);
      case DescribeGroupsRequestData describe -> admin.describe(pending, describe);
      case ConsumerGroupDescribeRequestData describe -> admin.describe(pending, describe);
      case DeleteGroupsRequestData delete -> admin.delete(pending, delete);
      default ->
          throw new InvalidRequestException("Not for a coordinator: " + pending.call().key());
    }
  }

  /** The call, unless its format, request or version is unknown here. */
  private static @Nullable GroupCall readable(ByteString request) {
    GroupCall call;
    try {
      call = GroupCall.parseFrom(request);
    } catch (InvalidProtocolBufferException e) {
      return null;
    }
    boolean known =
        call.getFormat() == ClientCall.FORMAT
            && (call.hasTransaction()
                || call.hasImportPage()
                || call.hasSource()
                || call.hasStartAtEnd()
                || isSupported(call));
    return known ? call : null;
  }

  private static boolean isSupported(GroupCall call) {
    if (!ApiKeys.hasId(call.getApiKey())) {
      return false;
    }
    ApiKeys key = ApiKeys.forId(call.getApiKey());
    GroupApi.Versions versions =
        (GroupApi.supported().containsKey(key) ? GroupApi.supported() : GroupApi.transactionApis())
            .get(key);
    return versions != null && call.getApiVersion() <= versions.max();
  }
}
