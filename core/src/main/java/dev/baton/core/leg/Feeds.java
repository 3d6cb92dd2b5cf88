package dev.baton.core.leg;

import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.Payloads;
import dev.baton.core.flow.Rank;
import dev.baton.core.model.Hot;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.FactsRequest;
import dev.baton.core.proto.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends one replica's log to others: a leader's to members and shadows, a relay's to shadows. */
final class Feeds {
  private static final long OFFER_AGAIN_MS = 1_000;

  private static final int MAX_APPEND_BYTES = 1 << 20;
  private static final int MAX_BYTES_IN_FLIGHT = 4 << 20;

  /**
   * Control and the catalog have more feeds than this in a large realm. Their shadows are then fed
   * together, with a rest between rounds, so the rate of changes does not multiply the work.
   * Together they have in flight what this many would.
   */
  private static final int FEEDS_OF_A_CROWD = 8;

  /** Each round travels down the whole tree. A crowd of more feeds rests a millisecond for each. */
  private static final int MIN_REST_MS = 25;

  /** A follower that still has consumers says so again well within this. */
  private static final long READERS_MS = 2_000;

  private static final long REST_AFTER_DAMAGE_MS = 100;

  // After sending a former member or a standby less than this, a leader lets entries gather.
  private static final long GATHERED_BYTES = 8 << 10;
  private static final long GATHER_MS = 100;

  private final Replica replica;
  private final PersistentState persistent;
  private final Log log;

  /** It is replaced, and never changed: such a list of two is one object, and not two. */
  @Hot private List<Feed> feeds = List.of();

  private long round = 1;

  /** As of the last pump, no replica here or upstream should need entries through it again. */
  private long settledIndex;

  private boolean shadowsRest;

  /** In this term a member has been sent records that its full disk did not store. */
  private boolean hasLeftAHole;

  /** A member may lack records up to here, for a snapshot, a full disk or an earlier leader. */
  private long unstoredIndex;

  /** The term that this replica leads, or zero. */
  private long term;

  Feeds(Replica replica) {
    this.replica = replica;
    this.persistent = replica.persistent();
    this.log = persistent.log();
  }

  @Nullable Feed to(int node) {
    for (int i = 0; i < feeds.size(); i++) {
      if (feeds.get(i).node == node) {
        return feeds.get(i);
      }
    }
    return null;
  }

  /** Starts or ends a term. Feeds keep their places, which saves a round trip in a handoff. */
  void setTerm(long term) {
    this.term = term;
    hasLeftAHole = false;
    unstoredIndex = log.lastIndex();
    round++;
    for (Feed feed : feeds) {
      feed.toMember = false;
      feed.sentIndex = Math.min(feed.sentIndex, persistent.commitIndex());
      feed.windowStart = Math.min(feed.windowStart, feed.sentIndex);
      feed.storedIndex = Math.min(feed.storedIndex, feed.sentIndex);
      feed.matchIndex = 0;
      feed.confirmedRound = 0;
      feed.prompted = term != 0;
    }
  }

  /** Feeds exactly these nodes, each with the shadows that it relays to. It uses up the map. */
  void retarget(Map<Integer, List<Integer>> replicationTargets) {
    for (Feed feed : feeds) {
      if (!replicationTargets.containsKey(feed.node)) {
        withdrawAssignment(feed);
      }
    }
    var next = new ArrayList<>(feeds);
    next.removeIf(feed -> !replicationTargets.containsKey(feed.node));
    next.forEach(feed -> assign(feed, requireNonNull(replicationTargets.remove(feed.node))));
    replicationTargets.forEach(
        (node, relayTo) -> {
          long sentIndex = leads(node) ? log.lastIndex() : persistent.commitIndex();
          next.add(
              new Feed(
                  node, replica.host().peers().credit(node), sentIndex, log.baseIndex(), ++round));
          assign(next.getLast(), relayTo);
        });
    feeds = List.copyOf(next);
  }

  /** Forgets a node's progress, which may be that of an earlier incarnation. */
  void forget(int node) {
    Feed feed = to(node);
    // A relay may have been given an assignment since it reset its own end of the link.
    if (feed != null && replica.participant(node) != null) {
      withdrawAssignment(feed);
    }
    feeds = List.copyOf(feeds.stream().filter(other -> other.node != node).toList());
  }

  /** Asks all members to confirm the term, and returns the round that their Acks must reach. */
  long startRound() {
    feeds.forEach(feed -> feed.prompted |= feed.toMember);
    return ++round;
  }

  /** How far an incarnation has the log on disk, as it or its relay has reported. */
  long storedIndex(Member member) {
    long stored = -1;
    // A former relay's last word must not hide what the member has said since.
    for (Feed feed : feeds) {
      if (member.equals(feed.receiver)) {
        stored = Math.max(stored, feed.storedIndex);
      }
      for (Ack.Relayed relayed : feed.relayed) {
        if (relayed.getMember().equals(member)) {
          stored = Math.max(stored, relayed.getIndex());
        }
      }
    }
    return stored;
  }

  /** Whether the node is a member that has been sent the whole log, and is owed nothing else. */
  boolean hasSentAllTo(int node) {
    Feed feed = to(node);
    return feed != null
        && feed.toMember
        && feed.sentIndex == log.lastIndex()
        && !feed.prompted
        && !needsSnapshot(feed);
  }

  /** Whether another member has confirmed an entry beyond this one. */
  boolean anyMatchesAfter(long index) {
    for (int i = 0; i < feeds.size(); i++) {
      if (feeds.get(i).matchIndex > index) {
        return true;
      }
    }
    return false;
  }

  boolean hasLeftAHole() {
    return hasLeftAHole;
  }

  long unstoredIndex() {
    return unstoredIndex;
  }

  long settledIndex() {
    return settledIndex;
  }

  /** Whether the Ack tells of no later term, and of no change in whom a relay reaches. */
  boolean takesForked(Member from, AckMessage ack) {
    Feed feed = to(from.getNode());
    return (ack.term == 0 || ack.term == term)
        && feed != null
        && feed.unreached.equals(ack.unreached);
  }

  /** Whether no feed needs a snapshot, or waits for credit. */
  boolean areSteady() {
    for (int i = 0; i < feeds.size(); i++) {
      if (feeds.get(i).waitsIn != 0 || needsSnapshot(feeds.get(i))) {
        return false;
      }
    }
    return true;
  }

  void onAck(Member from, AckMessage ack) {
    Feed feed = to(from.getNode());
    if (feed == null) {
      return;
    }
    if (ack.round >= feed.rewoundInRound) {
      feed.awaitsSnapshot = false;
    }
    if (ack.refused) {
      if (ack.round >= feed.rewoundInRound) {
        feed.rewoundInRound = ++round;
        feed.wantedSnapshot = ack.wantsSnapshot;
        if (ack.wantsSnapshot == Long.MAX_VALUE) {
          replica.host().scheduler().after(OFFER_AGAIN_MS, () -> offerSnapshotAgain(feed));
        }
        feed.sentIndex = Math.min(ack.index, sendableIndex(feed));
        feed.windowStart = feed.sentIndex;
        feed.prompted = true;
      }
      if (ack.damagedIndex != 0) {
        onDamaged(feed, ack.damagedIndex);
      }
      return;
    }
    boolean asMember = feed.toMember && ack.term == term && ack.leg == persistent.legNumber();
    long index = asMember ? ack.index : Math.min(ack.index, persistent.commitIndex());
    if (asMember) {
      check(index <= log.lastIndex(), "a member confirms only what its leader has", replica.id());
      check(ack.round <= round, "a member confirms only rounds that have begun", replica.id());
      feed.matchIndex = Math.max(feed.matchIndex, index);
      feed.confirmedRound = Math.max(feed.confirmedRound, ack.round);
    } else if (ack.term != 0) {
      return;
    }
    feed.receiver = from;
    feed.storedIndex = Math.max(feed.storedIndex, index);
    feed.sentIndex = Math.max(feed.sentIndex, index);
    feed.windowStart = Math.max(feed.windowStart, index);
    feed.relayed = ack.relayed;
    feed.isLeftBehind &= feed.isBackground || feed.sentIndex < log.baseIndex();
    if (!feed.unreached.equals(ack.unreached)) {
      feed.unreached = ack.unreached;
      if (feed.unreached.stream().anyMatch(node -> replica.participant(node) != null)) {
        replica.report(Observer.Event.RELAY_BYPASSED);
      }
      replica.retarget();
    }
  }

  /**
   * Sends the entries that there is room for.
   *
   * @param withCommitIndex also send a new commit index where no entry carries it
   * @return whether a new commit index is left for later
   */
  boolean pump(boolean withCommitIndex) {
    settle();
    boolean commitUnsent = false;
    boolean fedShadow = false;
    boolean lacksCredit = false;
    long snapshotsInFlight = isCrowd() ? feeds.stream().filter(f -> f.awaitsSnapshot).count() : 0;
    for (int i = 0; i < feeds.size(); i++) {
      Feed feed = feeds.get(i);
      if (mustWait(feed)) {
        continue;
      }
      long sentBefore = feed.sentIndex;
      if (needsSnapshot(feed)) {
        if ((feed.toMember || snapshotsInFlight < FEEDS_OF_A_CROWD)
            && FeedCredit.admitsSnapshot(replica, feed)
            && hasTurn(replica.linkRoom().snapshots(), feed)) {
          sendSnapshot(feed);
          snapshotsInFlight++;
        }
        continue;
      }
      if (feed.sentIndex < sendableIndex(feed)) {
        lacksCredit |= !sendEntries(feed, FeedCredit.usualRank(replica, feed)) && feed.toMember;
      }
      if (feed.prompted || ((withCommitIndex || hasReaders(feed)) && lacksCommitIndex(feed))) {
        AppendMessage notice = append(feed, feed.sentIndex);
        notice.quiet = !feed.prompted;
        send(feed, notice);
      }
      commitUnsent |= lacksCommitIndex(feed);
      if (feed.isBackground && feed.sentIndex > sentBefore) {
        gatherIfSmall(feed, sentBefore);
      }
      fedShadow |= !feed.toMember && feed.sentIndex > sentBefore;
    }
    if (lacksCredit) {
      commitUnsent |= sendToAwaitedMembers();
    }
    if (fedShadow && !shadowsRest && isCrowd()) {
      shadowsRest = true;
      replica.host().scheduler().after(Math.max(MIN_REST_MS, feeds.size()), this::endRest);
    }
    return commitUnsent;
  }

  /**
   * The committed entries that former members and standbys lack for want of credit, all added up.
   */
  long withheldEntries() {
    return feeds.stream()
        .filter(feed -> feed.isBackground && (feed.waitsIn != 0 || feed.isLeftBehind))
        .mapToLong(feed -> (persistent.commitIndex() - feed.sentIndex) * (1 + feed.relayTo.size()))
        .sum();
  }

  List<Integer> laggingMembers() {
    return feeds.stream()
        .filter(feed -> feed.toMember && FeedCredit.lags(replica, feed))
        .map(feed -> feed.node)
        .toList();
  }

  /** Has a shadow take a snapshot in place of the entries that it lacks. */
  void skipAhead(int node) {
    Feed feed = to(node);
    if (feed != null && !feed.toMember && feed.sentIndex < persistent.commitIndex()) {
      feed.wantedSnapshot = Math.max(feed.wantedSnapshot, 0);
      replica.flushSoon();
    }
  }

  /** An empty append that does not continue the receiver's log shows it that it is behind. */
  void tellOfLag(Feed feed) {
    if (!replica.isDropped() && feeds.contains(feed)) {
      AppendMessage notice = append(feed, persistent.commitIndex());
      notice.quiet = true;
      replica.host().peers().send(feed.node, notice);
    }
  }

  /** Answers a replica that is in an earlier leg with all the facts that it lacks. */
  void teach(Member pupil, FactsRequest request) {
    long after = request.hasAfterIndex() ? request.getAfterIndex() : -1;
    long commit = persistent.commitIndex();
    if (after < commit && !replica.isDropped()) {
      boolean inLog = after >= log.baseIndex() && log.bytes(after, commit) <= MAX_BYTES_IN_FLIGHT;
      LinkTurns turns = inLog ? replica.linkRoom().entries() : replica.linkRoom().snapshots();
      if (!isAdmitted(turns, pupil.getNode())) {
        turns.await(pupil.getNode(), this, () -> teach(pupil, request));
        return;
      }
      AppendMessage facts = after(inLog ? after : commit);
      if (inLog) {
        addEntries(facts, commit);
      } else {
        facts.snapshot = persistent.state().snapshotToEncode();
      }
      facts.quiet = true;
      replica.report(Observer.Event.TAUGHT_LEG);
      replica.host().peers().send(pupil, facts);
      replica.linkRoom().onQueued(pupil.getNode(), facts);
    }
  }

  /**
   * A snapshot takes the receiver past an entry that has committed, and it then copies the records
   * from whoever has them intact. Any other entry is sent again, unless the fault is in this log.
   */
  private void onDamaged(Feed feed, long index) {
    if (index <= persistent.commitIndex()) {
      feed.wantedSnapshot = Math.max(feed.wantedSnapshot, 0);
    } else if (index <= log.lastIndex() && !Payloads.areIntact(log.entry(index))) {
      replica.standAside();
      return;
    }
    if (!feed.rests) {
      feed.rests = true;
      replica
          .host()
          .scheduler()
          .after(
              REST_AFTER_DAMAGE_MS,
              () -> {
                feed.rests = false;
                replica.flushSoon();
              });
    }
  }

  private void assign(Feed feed, List<Integer> relayTo) {
    feed.prompted |= !feed.relayTo.equals(relayTo);
    if (term == 0 && feed.relayTo.isEmpty() && !relayTo.isEmpty()) {
      replica.report(Observer.Event.RELAY_BRANCHED);
    }
    feed.toMember = leads(feed.node);
    feed.isBackground =
        replica.id().isData()
            && Routes.member(persistent.leg(), feed.node) == null
            && !replica.route().getPlanned().getNodesList().contains(feed.node);
    feed.relayTo = relayTo;
    feed.wasRelay |= !relayTo.isEmpty();
  }

  private void withdrawAssignment(Feed feed) {
    if (feed.wasRelay) {
      feed.relayTo = List.of();
      AppendMessage last = append(feed, persistent.commitIndex());
      last.quiet = true;
      send(feed, last);
    }
  }

  private boolean leads(int node) {
    return term != 0 && Routes.member(persistent.leg(), node) != null;
  }

  void settle() {
    long settled = term != 0 ? persistent.commitIndex() : replica.follower().settledIndex();
    for (int i = 0; i < feeds.size(); i++) {
      Feed feed = feeds.get(i);
      if (feed.windowStart < settled && LogRoom.keepsFor(replica, feed)) {
        settled = feed.windowStart;
      }
    }
    settledIndex = Math.min(settled, persistent.commitIndex());
  }

  /** A node that had purged the topic may since have heard of a recovery that brought it back. */
  private void offerSnapshotAgain(Feed feed) {
    if (feed.wantedSnapshot == Long.MAX_VALUE && !replica.isDropped()) {
      feed.wantedSnapshot = 0;
      replica.flushSoon();
    }
  }

  private boolean needsSnapshot(Feed feed) {
    return feed.wantedSnapshot >= 0 || feed.isLeftBehind || feed.sentIndex < log.baseIndex();
  }

  private boolean isCrowd() {
    return feeds.size() > FEEDS_OF_A_CROWD && ReplicationTargets.isEveryone(replica.id());
  }

  /** An append costs each holder far more than a small entry does, and nothing waits for these. */
  private void gatherIfSmall(Feed feed, long sentBefore) {
    Leadership leading = replica.leadership();
    if (leading != null
        && !leading.isNew()
        && !feed.gathers
        && feed.sentIndex == persistent.commitIndex()
        && log.bytes(sentBefore, feed.sentIndex) < GATHERED_BYTES) {
      feed.gathers = true;
      replica
          .host()
          .scheduler()
          .after(
              GATHER_MS,
              () -> {
                feed.gathers = false;
                replica.flushSoon();
              });
    }
  }

  private void endRest() {
    shadowsRest = false;
    replica.flushSoon();
  }

  /** A slow receiver answers all that it has been sent before it is given a snapshot. */
  private boolean mustWait(Feed feed) {
    return feed.awaitsSnapshot
        || feed.rests
        || (feed.gathers && feed.isBackground && term != 0 && !feed.prompted)
        || (shadowsRest && !feed.toMember && !feed.prompted)
        || (feed.wantedSnapshot > 0 && feed.wantedSnapshot > replica.route().getVersion())
        || (feed.sentIndex < log.baseIndex()
            && feed.windowStart < feed.sentIndex
            && !feed.prompted);
  }

  /** If not, the replica is flushed in its turn. */
  private boolean hasTurn(LinkTurns turns, Feed feed) {
    if (isAdmitted(turns, feed.node)) {
      return true;
    }
    replica.host().stripes().onLoop(() -> turns.await(feed.node, replica, replica::flush));
    return false;
  }

  /** Everything else depends on control and the catalog, so they never wait. */
  private boolean isAdmitted(LinkTurns turns, int node) {
    return turns.admits(node) || ReplicationTargets.isEveryone(replica.id());
  }

  private void sendSnapshot(Feed feed) {
    feed.wantedSnapshot = -1;
    feed.awaitsSnapshot = true;
    if (feed.isLeftBehind) {
      feed.isLeftBehind = false;
      feed.broughtBackAtMs = replica.host().scheduler().taskMs();
    }
    feed.rewoundInRound = ++round;
    feed.sentIndex = persistent.commitIndex();
    feed.windowStart = feed.sentIndex;
    mayLackThrough(feed, feed.sentIndex);
    AppendMessage append = append(feed, feed.sentIndex);
    append.snapshot = persistent.state().snapshotToEncode();
    // A tree may change while the snapshot is on its way, so the assignment follows its answer.
    boolean inTree = ReplicationTargets.isEveryone(replica.id());
    if (inTree) {
      append.relayTo = List.of();
    }
    FeedCredit.spend(replica, feed, FeedCredit.usualRank(replica, feed), append);
    send(feed, append);
    feed.prompted = inTree;
  }

  /**
   * Gives live credit to the members that writes wait for, and first to the one that lacks least.
   * Returns whether a new commit index is left for later.
   */
  private boolean sendToAwaitedMembers() {
    var behind = new ArrayList<Feed>(feeds.size());
    for (Feed feed : feeds) {
      if (feed.toMember && feed.waitsIn != 0 && !mustWait(feed) && !needsSnapshot(feed)) {
        behind.add(feed);
      }
    }
    behind.sort(Comparator.comparingLong(feed -> -feed.sentIndex));
    boolean commitUnsent = false;
    for (Feed feed : behind) {
      if (feed.sentIndex < sendableIndex(feed) && FeedCredit.isLive(replica, feed)) {
        sendEntries(feed, Rank.LIVE);
        commitUnsent |= lacksCommitIndex(feed);
      }
    }
    return commitUnsent;
  }

  /** Returns false if the feed now waits for credit. */
  private boolean sendEntries(Feed feed, Rank rank) {
    long through = sendableIndex(feed);
    int window =
        feed.toMember || !isCrowd()
            ? MAX_BYTES_IN_FLIGHT
            : MAX_BYTES_IN_FLIGHT * FEEDS_OF_A_CROWD / feeds.size();
    while (feed.sentIndex < through
        && (feed.prompted || bytesInFlight(feed) < window)
        && hasTurn(replica.linkRoom().entries(), feed)) {
      long end =
          FeedCredit.endOfRun(replica, feed, rank, through, Math.min(window, MAX_APPEND_BYTES));
      if (end == feed.sentIndex) {
        FeedCredit.await(replica, feed, rank);
        return false;
      }
      AppendMessage append = append(feed, feed.sentIndex);
      feed.sentIndex = end;
      addEntries(append, end);
      FeedCredit.spend(replica, feed, rank, append);
      if (append.previousIndex < append.commitIndex
          && FullDisks.isFull(replica.host().directory(), feed.node)) {
        noteUnstored(feed, append.previousIndex, Math.min(feed.sentIndex, append.commitIndex));
      }
      send(feed, append);
    }
    return true;
  }

  private void mayLackThrough(Feed feed, long index) {
    if (feed.toMember) {
      unstoredIndex = Math.max(unstoredIndex, index);
    }
  }

  private void noteUnstored(Feed feed, long after, long index) {
    mayLackThrough(feed, index);
    if (feed.toMember
        && !hasLeftAHole
        && replica.id().isData()
        && log.parse(after, index).stream().anyMatch(FullDisks::leavesAHole)) {
      hasLeftAHole = true;
      requireNonNull(replica.leadership()).reconsiderHandoff();
      replica.flushSoon();
    }
  }

  private long sendableIndex(Feed feed) {
    return feed.toMember && !isBypassed(feed) ? log.lastIndex() : persistent.commitIndex();
  }

  private boolean isBypassed(Feed feed) {
    return FullDisks.isBypassed(replica.host().directory(), persistent.leg(), feed.node)
        && replica.id().isData();
  }

  private long bytesInFlight(Feed feed) {
    return feed.windowStart < log.baseIndex() && feed.receiver != null
        ? MAX_BYTES_IN_FLIGHT
        : log.bytes(Math.max(feed.windowStart, log.baseIndex()), feed.sentIndex);
  }

  /** Consumers at that node see a record only once it hears of the commit. Zero names none. */
  void noteReadReplica(int node) {
    Feed feed = node == 0 ? null : to(node);
    if (feed != null) {
      feed.hasReaders = true;
      feed.readersUntilMs = replica.host().scheduler().nowMs() + READERS_MS;
    }
  }

  private boolean hasReaders(Feed feed) {
    if (feed.hasReaders && replica.host().scheduler().nowMs() >= feed.readersUntilMs) {
      feed.hasReaders = false;
    }
    return feed.hasReaders;
  }

  private boolean lacksCommitIndex(Feed feed) {
    return (feed.toldCommit < Math.min(persistent.commitIndex(), feed.sentIndex)
        || feed.toldSettled < settledIndex
        || feed.toldHistoryWhole != replica.isHistoryWhole());
  }

  private AppendMessage after(long index) {
    AppendMessage append = replica.newAppend();
    append.previousIndex = index;
    append.previousLeg = log.leg(index);
    append.previousTerm = log.term(index);
    append.commitIndex = persistent.commitIndex();
    return append;
  }

  private AppendMessage append(Feed feed, long previousIndex) {
    AppendMessage append = after(previousIndex);
    append.term = term;
    append.round = round;
    append.settledIndex = settledIndex;
    append.historyWhole = replica.isHistoryWhole();
    append.relayTo = feed.relayTo;
    return append;
  }

  private void addEntries(AppendMessage append, long through) {
    for (long index = append.previousIndex + 1; index <= through; index++) {
      replica.pool().addTo(log.handle(index), append);
    }
  }

  private void send(Feed feed, AppendMessage append) {
    check(
        feed.toMember || append.entries.isEmpty() || feed.sentIndex <= append.commitIndex,
        "a shadow gets only facts",
        replica.id());
    feed.prompted = false;
    feed.toldCommit = Math.min(append.commitIndex, feed.sentIndex);
    feed.toldSettled = append.settledIndex;
    feed.toldHistoryWhole = append.historyWhole;
    replica.host().peers().send(feed.node, append);
    replica.linkRoom().onQueued(feed.node, append);
  }
}
