package dev.baton.core.leg;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.codec.AckMessage;
import dev.baton.core.codec.AppendMessage;
import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.codec.Payloads;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.Hot;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.FactsRequest;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes what others append: facts from anyone, and uncommitted entries from the leg's leader.
 *
 * <p>The facts go first. They may include the seal that makes this replica a member, and as the
 * journal keeps its order, no entry of a leg reaches the disk before the state that it starts from.
 */
final class Follower {
  // A member folds in a busy partition's entries this often, or when they reach this size.
  private static final long FOLD_INTERVAL_MS = 125;
  private static final long MAX_UNFOLDED_BYTES = 16 << 10;

  private final Replica replica;
  private final PersistentState persistent;
  @Hot private final Relay relay;
  private long settledIndex;
  private boolean leaderHasHistory;
  private boolean caughtUp;
  private int feeder;
  private boolean feederLeads;
  private long foldDueMs;
  private long foldedInRound;

  /** The place of its last Ack that waited for the store too, and the term of that Ack. */
  private long heldPlace;

  private long heldTerm;

  /** The shadows that this relay has last said that it cannot reach. */
  private List<Integer> unreached = List.of();

  Follower(Replica replica) {
    this.replica = replica;
    this.persistent = replica.persistent();
    this.relay = new Relay(replica);
  }

  long settledIndex() {
    return settledIndex;
  }

  boolean leaderHasHistory() {
    return leaderHasHistory;
  }

  /** Whether it has had all that had committed since it last lost the node that feeds it. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  void setCaughtUp(boolean latest) {
    if (caughtUp != latest) {
      caughtUp = latest;
      replica.announceCaughtUp();
    }
  }

  /** The shadows to relay to. */
  List<Integer> shadows() {
    return relay.shadows();
  }

  boolean concerns(int node) {
    return relay.concerns(node);
  }

  void onReset(int node) {
    relay.onReset(node);
    if (node == feeder && replica.leadership() == null) {
      setCaughtUp(false);
    }
  }

  /** Tells those who count on this relay which shadows they must feed themselves. */
  void reportUnreached() {
    List<Integer> latest = shadows().stream().filter(this::isUnreached).toList();
    if (!latest.equals(unreached)) {
      unreached = latest;
      relay.assignments().forEach(assignment -> sendWhenDurable(assignment.giver(), asShadow()));
    }
  }

  /** To go round a link that only flaps would hurry a handoff to a node that is in trouble. */
  private boolean isUnreached(int node) {
    return ReplicationTargets.isEveryone(replica.id())
        ? replica.participant(node) == null
        : replica.host().directory().downForMs(node) >= NodeDirectory.CUT_AFTER_MS;
  }

  /** Whether an append of this leg has only small batches and commits, and no news of a leader. */
  boolean takesForked(Member from, AppendMessage append) {
    for (int i = 0; i < append.entries.size(); i++) {
      EncodedEntry entry = append.entries.get(i);
      if (!PersistentState.mayBeUsedForked(entry.body(), entry.size())) {
        return false;
      }
    }
    return append.snapshot == null
        && persistent.mayBeUsedForked()
        && relay.isUnchangedBy(append)
        && (!persistent.isMember()
            || (append.term == persistent.term() && from.equals(replica.leader())));
  }

  /**
   * Takes the commit index out of a busy partition's append, unless a fold is due. The state has
   * left the processor's cache by each append, so folding several entries costs little more than
   * one. It is always safe not to have heard of a commit. And as this append has entries that have
   * yet to commit, its leader will send a later commit index.
   *
   * @return whether it did, so that the append only adds to the log
   */
  boolean deferFold(Member from, AppendMessage append) {
    Log log = persistent.log();
    long nowMs = replica.host().scheduler().taskMs();
    boolean defers =
        nowMs < foldDueMs
            // A new round confirms a read, which may be about to wait for this state.
            && append.round == foldedInRound
            && isOfOwnLeg(append)
            && persistent.isMember()
            && takesForked(from, append)
            && !append.entries.isEmpty()
            && append.previousIndex == log.lastIndex()
            && append.commitIndex <= append.previousIndex
            && log.bytes(log.baseIndex(), log.lastIndex()) < MAX_UNFOLDED_BYTES
            && append.relayTo.isEmpty()
            && !persistent.hasUnsettled()
            // Unfolded records do not yet count against the disk's room.
            && !replica.host().directory().nodeState().getDiskLow();
    if (defers) {
      append.commitIndex = Math.min(append.commitIndex, persistent.commitIndex());
    } else {
      foldDueMs = nowMs + FOLD_INTERVAL_MS;
      foldedInRound = append.round;
    }
    return defers;
  }

  void onAppend(Member from, AppendMessage append) {
    if (replica.leadership() != null) {
      var sender = new Ballot(append.leg, append.term);
      if (sender.compareTo(new Ballot(persistent.legNumber(), persistent.term())) <= 0) {
        relay.onAppend(from, append);
        acknowledge(
            from, append, isOfOwnLeg(append) ? refusal(append, persistent.term()) : asShadow());
        return;
      }
      replica.stepDown();
    }
    long damagedIndex = firstDamaged(append);
    boolean continues = damagedIndex == 0 && !declines(append) && takeFacts(append);
    settledIndex = Math.max(settledIndex, append.settledIndex);
    // Facts that were asked for have no round, and may come from a node that is behind too.
    if (append.round != 0 && !isOutdated(append)) {
      feeder = from.getNode();
      feederLeads = isOfOwnLeg(append);
      if (!caughtUp && continues && persistent.commitIndex() >= append.commitIndex) {
        setCaughtUp(true);
      } else if (append.quiet && append.previousIndex > persistent.log().lastIndex()) {
        setCaughtUp(false);
      }
    }
    relay.onAppend(from, append);
    if (damagedIndex != 0 && append.quiet) {
      // Facts that were asked for are not sent again, and may be damaged at their sender.
      replica.send(
          from, PeerMessage.newBuilder().setFactsRequest(FactsRequest.getDefaultInstance()));
    }
    AckMessage ack =
        isOfOwnLeg(append) && replica.mayTakePart()
            ? asMember(from, append, continues)
            : asShadow(append, continues);
    ack.damagedIndex = damagedIndex;
    acknowledge(from, append, ack);
  }

  /** Of the entries that this log lacks. Zero if there is none. */
  private long firstDamaged(AppendMessage append) {
    long index = append.previousIndex;
    for (int i = 0; i < append.entries.size(); i++) {
      EncodedEntry entry = append.entries.get(i);
      index++;
      if (!Payloads.areIntact(entry) && !persistent.holds(index, entry)) {
        replica.report(Observer.Event.DAMAGE_REFUSED);
        return index;
      }
    }
    return 0;
  }

  private AckMessage asShadow(AppendMessage append, boolean continues) {
    // Facts that were asked for have no round, and say nothing of the history.
    if ((replica.route().getCopyFirst() || replica.route().hasStandbys())
        && append.round != 0
        && !replica.mayTakePart()) {
      learnOfHistory(append);
    }
    return continues ? asShadow() : refusal(append, 0);
  }

  /** The leader seals only when the shadows behind a relay have caught up, so it must hear. */
  void onRelayedAck() {
    for (Relay.Assignment assignment : relay.assignments()) {
      if (assignment.isFromLeader() && replica.route().hasPlanned()) {
        sendWhenDurable(assignment.giver(), asShadow());
      }
    }
  }

  private boolean takeFacts(AppendMessage append) {
    if (append.snapshot != null && append.snapshot.getIndex() > persistent.commitIndex()) {
      replica.install(append.snapshot);
    }
    if (!persistent.continuesWith(append)) {
      return false;
    }
    long factsEnd = Math.min(append.commitIndex, append.lastIndex());
    if (factsEnd > persistent.commitIndex()) {
      long lastHeld = persistent.log().lastIndex();
      if (factsEnd > lastHeld && replica.host().directory().nodeState().getDiskFull()) {
        commitWithoutRoom(append, lastHeld, factsEnd);
      } else {
        commit(append, factsEnd);
      }
    }
    return true;
  }

  /**
   * No leader stops for a full shadow, and a full member may have much to catch up on. What
   * committed without this node is held by others, so it leaves a hole here, as a snapshot would.
   */
  private void commitWithoutRoom(AppendMessage append, long lastHeld, long factsEnd) {
    if (replica.id().isData()) {
      replica.report(Observer.Event.SKIPPED_FOR_DISK);
      replica.noteChange();
    }
    persistent.withoutStoringAfter(lastHeld, () -> commit(append, factsEnd));
  }

  private void commit(AppendMessage append, long factsEnd) {
    persistent.add(append.previousIndex, append.entries, factsEnd, factsEnd);
    replica.commit(factsEnd);
  }

  /**
   * The refusal leaves only once the journal has caught up, and then has the entries sent again.
   */
  private boolean declines(AppendMessage append) {
    boolean declined =
        replica.host().journal().isOverrun()
            && replica.id().isData()
            && hasClientWrites(append)
            && !append.quiet;
    if (declined) {
      replica.report(Observer.Event.ENTRIES_DECLINED);
    }
    return declined;
  }

  private static boolean hasClientWrites(AppendMessage append) {
    for (int i = 0; i < append.entries.size(); i++) {
      EncodedEntry entry = append.entries.get(i);
      if (entry.body() == Entry.BodyCase.RECORDS || entry.body() == Entry.BodyCase.COMMIT) {
        return true;
      }
    }
    return false;
  }

  private AckMessage asMember(Member from, AppendMessage append, boolean continues) {
    if (append.term < persistent.term()) {
      return refusal(append, persistent.term());
    }
    replica.election().follow(from, append.term);
    learnOfHistory(append);
    if (!continues) {
      return refusal(append, append.term);
    }
    persistent.add(
        append.previousIndex, append.entries, append.lastIndex(), persistent.commitIndex());
    check(
        append.term == persistent.term(), "a member confirms only its present term", replica.id());
    check(
        append.lastIndex() <= persistent.log().lastIndex(),
        "it holds what it confirms",
        replica.id());
    AckMessage ack = replica.newAck();
    ack.term = append.term;
    ack.index = append.lastIndex();
    return ack;
  }

  /** A shadow that keeps the history waits for its relay as a member for its leader. */
  private void learnOfHistory(AppendMessage append) {
    if (leaderHasHistory != append.historyWhole) {
      leaderHasHistory = append.historyWhole;
      replica.noteChange();
    }
  }

  private AckMessage asShadow() {
    AckMessage ack = replica.newAck();
    ack.index = persistent.commitIndex();
    ack.unreached = unreached;
    ack.relayed = new ArrayList<>(0);
    for (int node : replica.route().getPlanned().getNodesList()) {
      Feed feed = replica.feeds().to(node);
      if (feed != null && feed.receiver != null) {
        ack.relayed.add(
            Ack.Relayed.newBuilder().setMember(feed.receiver).setIndex(feed.storedIndex).build());
      }
    }
    return ack;
  }

  /** The log is too short, or else its uncommitted tail differs. */
  private AckMessage refusal(AppendMessage append, long term) {
    long last = persistent.log().lastIndex();
    AckMessage ack = replica.newAck();
    ack.refused = true;
    ack.term = term;
    ack.index = append.previousIndex > last ? last : persistent.commitIndex();
    return ack;
  }

  /** From an earlier leg or term, or from a former leader or relay that another has replaced. */
  private boolean isOutdated(AppendMessage append) {
    boolean isReplaced =
        append.term == 0
            && caughtUp
            && (append.commitIndex < persistent.commitIndex()
                || (feederLeads && persistent.isMember()));
    return isReplaced
        || append.leg < persistent.legNumber()
        || (isOfOwnLeg(append) && append.term < persistent.term());
  }

  private boolean isOfOwnLeg(AppendMessage append) {
    return append.term != 0 && append.leg == persistent.legNumber();
  }

  private void acknowledge(Member to, AppendMessage append, AckMessage ack) {
    if (!append.quiet) {
      ack.round = append.round;
      sendWhenDurable(to, ack, hasClientWrites(append));
    }
  }

  private void sendWhenDurable(Member to, AckMessage ack) {
    sendWhenDurable(to, ack, false);
  }

  /**
   * The message is addressed now, so that it speaks of this leg even if a seal commits meanwhile. A
   * store that is behind holds back what answers clients' writes, and what follows that in the same
   * term. An election or the handoff of a quiet partition gets through.
   */
  private void sendWhenDurable(Member to, AckMessage ack, boolean answersWrites) {
    replica.address(ack);
    SyncWaiters syncs = replica.syncs();
    if (replica.id().isData()
        && (answersWrites || (syncs.isHeld(heldPlace) && ack.term == heldTerm))) {
      heldTerm = ack.term;
      heldPlace = syncs.holdAck(to, ack);
    } else {
      AckMessage kept = ack.copy();
      syncs.add(() -> replica.host().peers().send(to, kept));
    }
  }
}
