package dev.baton.core.leg;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.WorkingSets;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.FactsRequest;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.LegNotice;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Resign;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.state.PartitionState;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One partition on one node. It passes each message to the role that deals with it, and changes
 * roles as its state changes.
 *
 * <p>Every message names its sender's leg. Where the legs differ, the replica that is behind asks
 * for the facts and the other supplies them. That one rule spreads a seal, wakes a stale leader and
 * restores a blank disk.
 */
public final class Replica {
  private static final long USE_NOTED_MS = 1_000;

  private final Replicas replicas;
  private final Host host;
  @Hot private final PartitionId id;
  private final ReplicaStripe stripe;
  @Hot private final PersistentState persistent;
  @Hot private final Feeds feeds;
  private final Follower follower;
  private final Election election;
  private final SealNotices sealNotices;
  private final NamedNodes named = new NamedNodes();
  private @Nullable Leadership leadership;
  private @Nullable Watchers watchers;
  private boolean historyWhole;
  private boolean reclaiming;
  private boolean standingIn;
  private boolean changed;
  private boolean flushDue;

  /** Where the log ended when a commit index began to wait for an entry to travel with, or -1. */
  private long commitNoticeWaitsAtIndex = -1;

  private boolean commitNoticeDue;
  private boolean dropped;

  /** How many of the node's {@link LinkResets} it has taken. */
  private long resetsTaken;

  private long usedAtMs = Long.MIN_VALUE;

  // The prefetcher's. They are no object of their own, which would be one more to wait for.
  Object[] replicationSet = WorkingSets.NONE;
  Object[] stateSet = WorkingSets.NONE;
  BatchSink.@Nullable Appender appender;
  byte usesWithoutSets;
  boolean awaitsSweep;

  /** See {@link Replicas#takeChanged}. */
  boolean isListedAsChanged;

  /** The route by which {@link Neighbours} has counted this replica. */
  @Nullable Route countedRoute;

  Replica(Replicas replicas, Snapshot snapshot) {
    this.replicas = replicas;
    this.host = replicas.host();
    this.id = Routes.partition(snapshot.getRoute());
    this.stripe = replicas.stripeOf(id);
    this.persistent = new PersistentState(host, stripe.pool(), replicas.store(), snapshot);
    this.feeds = new Feeds(this);
    this.follower = new Follower(this);
    this.election = new Election(this);
    this.sealNotices = new SealNotices(this);
    this.resetsTaken = replicas.resets().count();
  }

  public PartitionId id() {
    return id;
  }

  public PartitionState state() {
    return persistent.state();
  }

  /** The route as of this replica's state, which may be behind the node's route table. */
  public Route route() {
    return persistent.state().route();
  }

  /** That route's leg. */
  public Leg leg() {
    return persistent.leg();
  }

  /** The entries beyond the state, which may or may not have committed. */
  public List<Entry> tail() {
    return persistent.tail();
  }

  public @Nullable Leadership leadership() {
    return leadership;
  }

  /** The leader that this member follows or is, if it knows of one. */
  public @Nullable Member leader() {
    return election.leader();
  }

  public boolean isDropped() {
    return dropped;
  }

  /** Whether this node may vote and acknowledge in the leg that its state shows. */
  public boolean mayTakePart() {
    return !dropped && persistent.isMember() && replicas.admits(id, persistent.legNumber());
  }

  public boolean leaderHasHistory() {
    return follower.leaderHasHistory();
  }

  /** Whether its state lacks no more than the commits that are on their way to it. */
  public boolean hasCaughtUp() {
    return follower.hasCaughtUp();
  }

  /** How far a node that this replica feeds has confirmed the log, or -1. Empty for any other. */
  public OptionalLong confirmedBy(int node) {
    Feed feed = feeds.to(node);
    return feed == null ? OptionalLong.empty() : OptionalLong.of(feed.storedIndex);
  }

  /** See {@link Feeds#withheldEntries}. */
  public long withheldEntries() {
    return feeds.withheldEntries();
  }

  /** If it leads, the members that writes would have to wait for if the quorum needed them. */
  public List<Integer> laggingMembers() {
    return feeds.laggingMembers();
  }

  /** Whether the store may yet get some of the history from what is set aside on this disk. */
  public boolean isReclaiming() {
    return reclaiming;
  }

  public void setReclaiming(boolean underWay) {
    reclaiming = underWay;
  }

  /** Whether it leaves the history uncopied for now, because it expects a former member back. */
  public boolean isStandingIn() {
    return standingIn;
  }

  public void setStandingIn(boolean waits) {
    standingIn = waits;
  }

  public void setHistoryWhole(boolean whole) {
    if (historyWhole != whole) {
      historyWhole = whole;
      commitNoticeDue = true;
      flushSoon();
    }
  }

  /** Runs the action once a restart would replay at least to the present state. */
  public void whenStateIsDurable(Runnable action) {
    persistent.writeCommitIndex();
    host.journal().whenDurable(action);
  }

  public void send(Member to, PeerMessage.Builder message) {
    host.peers().send(to, address(message));
  }

  /** Acts on the resets of links that it has yet to hear of. See {@link LinkResets}. */
  public void takeResets() {
    if (hasMissedResets() && !dropped) {
      List<Integer> nodes = replicas.resets().since(resetsTaken);
      resetsTaken = replicas.resets().count();
      for (int node : nodes) {
        if (concerns(node)) {
          onReset(node);
        }
      }
    }
  }

  /** When it last folded what clients had sent, to within {@link #USE_NOTED_MS}. */
  long usedAtMs() {
    return usedAtMs;
  }

  /** Loads what a batch will use into the processor's cache. It changes no outcome. */
  public void prefetch() {
    prefetchReplication();
    stripe.prefetcher().loadState(this);
  }

  void prefetchReplication() {
    stripe.prefetcher().loadReplication(this);
  }

  /** Begins to act, after recovery or creation, or when the node is admitted. */
  void start() {
    host.routes().offer(route());
    replicas.neighbours().reconsider(this);
    replicas.listAsChanged(this);
    sealNotices.restart();
    election.enterLeg();
    noteChange();
  }

  void setWatchers(@Nullable Watchers latest) {
    watchers = latest;
    if (latest != null) {
      latest.follow(this);
    }
    persistent.setStore(latest == null ? replicas.store() : latest);
  }

  void announceProgress() {
    if (watchers != null && !dropped) {
      watchers.onBounds(state().data().startOffset(), state().data().endOffset());
    }
    replicas.listener().onAdvanced(this);
  }

  /** Unlike a change, it prompts no message of the partition. */
  void announceCaughtUp() {
    host.stripes().onLoop(() -> replicas.listener().onCaughtUpChanged(this));
  }

  void drop() {
    dropped = true;
    replicas.resets().onDropped(this);
    replicas.neighbours().reconsider(this);
    replicas.listAsChanged(this);
    Prefetcher.forget(this);
    endTerm();
    election.stop();
    sealNotices.stop();
    if (watchers != null) {
      watchers.onBounds(-1, -1);
    }
    persistent.log().restartAfter(persistent.commitIndex(), state().ballot());
  }

  /**
   * For a replica that a later route has left out, and that nobody feeds. Returns true, having
   * asked that route's members, if producers still await what became of its last writes.
   */
  boolean settleWrites(Route latest) {
    stepDown();
    if (!persistent.hasUnsettled()) {
      return false;
    }
    Routes.nodes(latest.getLeg()).stream()
        .map(host.directory()::incarnation)
        .filter(Objects::nonNull)
        .forEach(this::askForFacts);
    return true;
  }

  /** Whether the message is of steady replication, and so changes no role, route or target. */
  boolean takesForked(Member from, ReplicaMessage message) {
    prefetchReplication();
    return message.leg == persistent.legNumber()
        && !hasMissedResets()
        && switch (message) {
          case AppendMessage append -> leadership == null && follower.takesForked(from, append);
          case AckMessage ack -> feeds.takesForked(from, ack);
        };
  }

  void onAppend(Member from, AppendMessage append) {
    takeResets();
    boolean onlyStores = watchers == null && follower.deferFold(from, append);
    follower.onAppend(from, append);
    if (!onlyStores) {
      flushSoon();
    }
  }

  void onAck(Member from, AckMessage ack) {
    takeResets();
    if (ack.term != 0 && ack.leg == persistent.legNumber() && mayTakePart()) {
      election.learnTerm(ack.term);
      if (leadership == null) {
        send(from, resignation(ack.term));
      }
    }
    feeds.onAck(from, ack);
    if (leadership == null) {
      follower.onRelayedAck();
    }
    if (ack.leg > persistent.legNumber()) {
      askForFacts(from);
    }
    if (onlySettles(from, ack)) {
      feeds.settle();
      forgetSettledEntries();
    } else {
      flushSoon();
    }
  }

  void receive(Member from, PeerMessage message) {
    takeResets();
    long leg = message.getLeg();
    long ownLeg = persistent.legNumber();
    if (message.hasFactsRequest()) {
      feeds.teach(from, message.getFactsRequest());

    } else if (leg > ownLeg) {
      askForFacts(from);
    } else if (leg < ownLeg) {
      send(from, PeerMessage.newBuilder().setLegNotice(LegNotice.getDefaultInstance()));
    } else if (mayTakePart()) {
      switch (message.getKindCase()) {
        case VOTE_REQUEST -> election.onRequest(from, message.getVoteRequest());
        case VOTE_REPLY -> election.onReply(from, message.getVoteReply());
        case RESIGN -> election.onResign(from, message.getResign());
        default -> {}
      }
    } else if (message.hasVoteRequest()) {
      report(Observer.Event.REFUSED_BELOW_FLOOR);
    }
  }

  boolean concerns(int node) {
    return ReplicationTargets.isEveryone(id)
        || named.include(route(), node)
        || follower.concerns(node);
  }

  boolean hasMissedResets() {
    return resetsTaken != replicas.resets().count();
  }

  private void onReset(int node) {
    follower.onReset(node);
    feeds.forget(node);
    if (leadership != null && !isQuorumUp()) {
      stepDown();
    }
    if (Routes.member(persistent.leg(), node) != null) {
      election.onReset(node);
    }
    retarget();
    noteChange();
  }

  void lead() {
    var term = new Leadership(this);
    leadership = term;
    replicas.listAsChanged(this);
    follower.setCaughtUp(true);
    host.observer().leading(id, persistent.legNumber(), term.term());
    feeds.setTerm(term.term());
    retarget();
    term.start();
    replicas.listener().onLeading(this, term);
  }

  void stepDown() {
    if (leadership != null) {
      report(Observer.Event.STEPPED_DOWN);
      follower.setCaughtUp(false);
      sendToMembers(resignation(leadership.term()));
      election.loseLeader(Peers.HEARTBEAT_MS);
      endTerm();
      retarget();
    }
  }

  /** An uncommitted entry has gone wrong in this log, which only another leader can replace. */
  void standAside() {
    host.observer().warn("an entry of " + id + " is damaged in memory, so another node must lead");
    election.abstain();
    stepDown();
  }

  void commit(long index) {
    stripe.prefetcher().loadForFold(this, index);
    Route before = route();
    persistent.commit(
        index, leadership == null ? PersistentState.Outcomes.IGNORE : leadership.outcomes);
    if (persistent.takeCompactionChange()) {
      noteChunksChanged();
    }
    afterAdvancing(before);
  }

  void install(Snapshot snapshot) {
    Route before = route();
    report(Observer.Event.SNAPSHOT_INSTALLED);
    // The old state may be large, and must not stay in the heap beside the new.
    Prefetcher.forget(this);
    persistent.install(snapshot);
    persistent.unsettled().onInstalled(snapshot);
    noteChunksChanged();
    afterAdvancing(before);
  }

  /** Works out anew whom this replica feeds, and whom a leader should hand over to. */
  void retarget() {
    host.stripes().checkNotForked();
    Prefetcher.forget(this);
    replicas.neighbours().reconsider(this);
    feeds.retarget(
        leadership == null
            ? ReplicationTargets.ofRelay(this, follower.shadows())
            : ReplicationTargets.ofLeader(this));
    follower.reportUnreached();
    if (leadership != null) {
      leadership.reconsiderHandoff();
    }
    flushSoon();
  }

  void prompt(int node) {
    Feed feed = feeds.to(node);
    if (feed != null) {
      feed.prompted = true;
      flushSoon();
    }
  }

  void noteChange() {
    changed = true;
    flushSoon();
  }

  void flushSoon() {
    if (!flushDue) {
      flushDue = true;
      stripe.flusher().flushSoon(this);
    }
  }

  /** Acts once on all that has happened in a turn of the loop. */
  void flush() {
    if (host.stripes().isForked() && !isSteady()) {
      host.stripes().onLoop(this::flush);
      return;
    }
    takeResets();
    flushDue = false;
    if (leadership != null) {
      leadership.advance();
    }
    if (dropped) {
      return;
    }
    if (leadership != null) {
      leadership.sync();
    }
    boolean commitUnsent = feeds.pump(commitNoticeDue || isCommitIndexAwaited());
    commitNoticeDue = false;
    if (commitUnsent && commitNoticeWaitsAtIndex < 0) {
      commitNoticeWaitsAtIndex = persistent.log().lastIndex();
      stripe.flusher().offerCommitIndexLater(this);
    }
    forgetSettledEntries();
    if (changed) {
      changed = false;
      replicas.listener().onChanged(this);
    }
  }

  /**
   * A commit index goes alone only once the entries have stopped, so a busy partition sends none.
   */
  void offerCommitIndex() {
    commitNoticeDue = commitNoticeWaitsAtIndex == persistent.log().lastIndex();
    commitNoticeWaitsAtIndex = -1;
    flushSoon();
  }

  boolean isQuorumUp() {
    return Quorum.isReached(persistent.leg(), this::participant)
        && !Quorum.isTurnedBack(persistent.leg(), host.directory());
  }

  @Nullable Member participant(int node) {
    return host.directory().participant(node, id);
  }

  PeerMessage address(PeerMessage.Builder message) {
    return message.setPartition(id.packed()).setLeg(persistent.legNumber()).build();
  }

  <M extends ReplicaMessage> M address(M message) {
    message.partition = id.packed();
    message.leg = persistent.legNumber();
    return message;
  }

  AppendMessage newAppend() {
    return address(stripe.outgoing().clear());
  }

  /** Good until the next is asked for. */
  AckMessage newAck() {
    return stripe.outgoingAck().clear();
  }

  void send(int node, PeerMessage.Builder message) {
    host.peers().send(node, address(message));
  }

  void sendToMembers(PeerMessage.Builder message) {
    for (Member member : persistent.leg().getMembersList()) {
      if (member.getNode() != host.node() && participant(member.getNode()) != null) {
        send(member.getNode(), message);
      }
    }
  }

  void report(Observer.Event event) {
    host.observer().on(event, id);
  }

  Host host() {
    return host;
  }

  EntryPool pool() {
    return stripe.pool();
  }

  SyncWaiters syncs() {
    return stripe.syncs();
  }

  Window elections() {
    return replicas.elections();
  }

  boolean hasBacklogAt(int node) {
    return replicas.hasBacklog(node, id());
  }

  Window renewals() {
    return replicas.renewals();
  }

  LinkRoom linkRoom() {
    return replicas.linkRoom();
  }

  RelaySettings relaySettings() {
    return replicas.relaySettings();
  }

  PersistentState persistent() {
    return persistent;
  }

  Feeds feeds() {
    return feeds;
  }

  Follower follower() {
    return follower;
  }

  Election election() {
    return election;
  }

  long entryBytesOnNode() {
    return replicas.entryBytes();
  }

  boolean isHistoryWhole() {
    return historyWhole;
  }

  private void noteChunksChanged() {
    noteChange();
    if (watchers != null && state().data().cleaned().exists()) {
      long cleanedTo = state().data().cleaned().cleanedTo();
      watchers.all().forEach(watcher -> watcher.onCleaned(cleanedTo));
    }
  }

  /** Whether a flush would do no more than commit, sync and send small batches and commits. */
  private boolean isSteady() {
    return !changed
        && !hasMissedResets()
        && persistent.mayBeUsedForked()
        && (leadership == null || leadership.isSteady())
        && feeds.areSteady();
  }

  /**
   * Whether the Ack is the slower member's, of what has committed without it, and nothing waits for
   * it. The commit notice that is on its way tells the members what it has settled.
   */
  private boolean onlySettles(Member from, AckMessage ack) {
    return leadership != null
        && ack.index <= persistent.commitIndex()
        && commitNoticeWaitsAtIndex >= 0
        && leadership.awaitsOnlyCommits()
        && feeds.hasSentAllTo(from.getNode());
  }

  private void askForFacts(Member teacher) {
    var request = FactsRequest.newBuilder().setAfterIndex(persistent.commitIndex());
    send(teacher, PeerMessage.newBuilder().setFactsRequest(request));
  }

  private void afterAdvancing(Route before) {
    replicas.listAsChanged(this);
    Route route = route();
    if (Routes.isOtherVersion(route, before)) {
      // No later leader will speak for a deleted partition, so whoever learns of it does.
      if (leadership != null || route.getDeleted()) {
        host.routes().announce(before, route);
      }
      if (route.getLeg().getNumber() != before.getLeg().getNumber() || route.getDeleted()) {
        endTerm();
        feeds.pump(true);
        start();
      }
      host.routes().offer(route);
      retarget();
      noteChange();
    } else if (host.scheduler().taskMs() >= usedAtMs + USE_NOTED_MS && !dropped) {
      usedAtMs = host.scheduler().taskMs();
      host.stripes().onLoop(() -> replicas.resets().onUsed(this));
    }
    announceProgress();
  }

  /**
   * Nodes act on routes, control and the catalog, and a former leader shows its consumers only what
   * it knows to have committed. So they hear of those commits at once.
   */
  private boolean isCommitIndexAwaited() {
    return changed
        || ReplicationTargets.isEveryone(id)
        || (leadership != null && leadership.isNew());
  }

  private void endTerm() {
    host.stripes().checkNotForked();
    Leadership ending = leadership;
    if (ending != null) {
      leadership = null;
      replicas.listAsChanged(this);
      replicas.renewals().leave(this);
      feeds.setTerm(0);
      ending.end();
    }
  }

  private void forgetSettledEntries() {
    Log log = persistent.log();
    long unneeded = LogRoom.isFull(this) ? persistent.commitIndex() : feeds.settledIndex();
    log.forgetThrough(
        ReplicationTargets.isEveryone(id)
            ? relaySettings().beforeTail(log, unneeded, persistent.commitIndex())
            : unneeded);
  }

  private static PeerMessage.Builder resignation(long term) {
    return PeerMessage.newBuilder().setResign(Resign.newBuilder().setTerm(term));
  }
}
