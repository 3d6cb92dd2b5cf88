package dev.baton.core.leg;

import dev.baton.core.model.Ballot;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import java.util.List;

/**
 * Takes what others append: facts from anyone, and uncommitted entries from the leg's leader.
 *
 * <p>The facts go first. They may include the seal that makes this replica a member, and as the
 * journal keeps its order, no entry of a leg reaches the disk before the state that it starts from.
 */
final class Follower {
  private final Replica replica;
  private final Ledger ledger;
  private final Relay relay;
  private long settledIndex;
  private boolean leaderHasHistory;

  /** The shadows that this relay has last said that it cannot reach. */
  private List<Integer> unreached = List.of();

  Follower(Replica replica) {
    this.replica = replica;
    this.ledger = replica.ledger();
    this.relay = new Relay(replica);
  }

  long settledIndex() {
    return settledIndex;
  }

  boolean leaderHasHistory() {
    return leaderHasHistory;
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
  }

  /** Tells those who count on this relay which shadows they must feed themselves. */
  void reportUnreached() {
    List<Integer> latest =
        shadows().stream().filter(node -> replica.participant(node) == null).toList();
    if (!latest.equals(unreached)) {
      unreached = latest;
      relay.charges().forEach(charge -> sendWhenDurable(charge.giver(), asShadow()));
    }
  }

  void onAppend(Member from, long leg, Append append) {
    var sender = new Ballot(leg, append.getTerm());
    if (replica.leadership() != null) {
      if (sender.compareTo(new Ballot(ledger.legNumber(), ledger.term())) <= 0) {
        relay.onAppend(from, sender, append);
        acknowledge(
            from, append, outdated(sender) ? refusal(append).setTerm(ledger.term()) : asShadow());
        return;
      }
      replica.stepDown();
    }
    boolean continues = !declines(append) && takeFacts(append);
    settledIndex = Math.max(settledIndex, append.getSettledIndex());
    relay.onAppend(from, sender, append);
    if (sender.term() != 0 && leg == ledger.legNumber() && replica.mayTakePart()) {
      acknowledge(from, append, asMember(from, append, continues));
      return;
    }
    if ((replica.route().getCopyFirst() || replica.route().hasStandbys())
        && !replica.mayTakePart()) {
      learnOfHistory(append);
    }
    acknowledge(from, append, continues ? asShadow() : refusal(append));
  }

  /** The leader seals only when the shadows behind a relay have caught up, so it must hear. */
  void onRelayedAck() {
    for (Relay.Charge charge : relay.charges()) {
      if (charge.isFromLeader() && replica.route().hasPlanned()) {
        sendWhenDurable(charge.giver(), asShadow());
      }
    }
  }

  private boolean takeFacts(Append append) {
    if (append.hasSnapshot() && append.getSnapshot().getIndex() > ledger.commitIndex()) {
      replica.install(append.getSnapshot());
    }
    long previous = append.getPreviousIndex();
    List<Entry> entries = append.getEntriesList();
    var previousBallot = new Ballot(append.getPreviousLeg(), append.getPreviousTerm());
    if (!ledger.continuesWith(previous, previousBallot, entries)) {
      return false;
    }
    long factsEnd = Math.min(append.getCommitIndex(), previous + entries.size());
    if (factsEnd > ledger.commitIndex()) {
      long lastHeld = ledger.log().lastIndex();
      ledger.add(previous, entries.subList(0, (int) Math.max(factsEnd - previous, 0)), factsEnd);
      if (factsEnd > lastHeld && replica.host().directory().standing().getDiskFull()) {
        commitWithoutRoom(lastHeld, factsEnd);
      } else {
        replica.commit(factsEnd);
      }
    }
    return true;
  }

  /**
   * No leader stops for a full shadow, and a full member may have much to catch up on. What
   * committed without this node is held by others, so it leaves a hole here, as a snapshot would.
   */
  private void commitWithoutRoom(long lastHeld, long factsEnd) {
    if (replica.id().isData()) {
      replica.report(Observer.Event.SKIPPED_FOR_DISK);
      replica.noteChange();
    }
    ledger.withoutStoringAfter(lastHeld, () -> replica.commit(factsEnd));
  }

  /**
   * The refusal leaves only once the journal has caught up, and then has the entries sent again.
   */
  private boolean declines(Append append) {
    boolean declined =
        replica.host().journal().isOverrun()
            && replica.id().isData()
            && append.getEntriesCount() > 0
            && !append.getQuiet();
    if (declined) {
      replica.report(Observer.Event.ENTRIES_DECLINED);
    }
    return declined;
  }

  private Ack.Builder asMember(Member from, Append append, boolean continues) {
    if (append.getTerm() < ledger.term()) {
      return refusal(append).setTerm(ledger.term());
    }
    replica.election().follow(from, append.getTerm());
    learnOfHistory(append);
    if (!continues) {
      return refusal(append).setTerm(append.getTerm());
    }
    ledger.add(append.getPreviousIndex(), append.getEntriesList(), ledger.commitIndex());
    return Ack.newBuilder()
        .setTerm(append.getTerm())
        .setIndex(append.getPreviousIndex() + append.getEntriesCount());
  }

  /** A shadow that keeps the history waits for its relay as a member for its leader. */
  private void learnOfHistory(Append append) {
    if (leaderHasHistory != append.getHistoryWhole()) {
      leaderHasHistory = append.getHistoryWhole();
      replica.noteChange();
    }
  }

  private Ack.Builder asShadow() {
    Ack.Builder ack = Ack.newBuilder().setIndex(ledger.commitIndex()).addAllUnreached(unreached);
    for (int node : replica.route().getPlanned().getNodesList()) {
      Feed feed = replica.feeds().to(node);
      if (feed != null && feed.receiver != null) {
        ack.addRelayed(
            Ack.Relayed.newBuilder().setMember(feed.receiver).setIndex(feed.storedIndex));
      }
    }
    return ack;
  }

  /** The log is too short, or else its uncommitted tail differs. */
  private Ack.Builder refusal(Append append) {
    long last = ledger.log().lastIndex();
    return Ack.newBuilder()
        .setRefused(true)
        .setIndex(append.getPreviousIndex() > last ? last : ledger.commitIndex());
  }

  private boolean outdated(Ballot sender) {
    return sender.term() != 0 && sender.leg() == ledger.legNumber();
  }

  private void acknowledge(Member to, Append append, Ack.Builder ack) {
    if (!append.getQuiet()) {
      sendWhenDurable(to, ack.setRound(append.getRound()));
    }
  }

  /** The message is made now, so that it speaks of this leg even if a seal commits meanwhile. */
  private void sendWhenDurable(Member to, Ack.Builder ack) {
    PeerMessage message = replica.address(PeerMessage.newBuilder().setAck(ack));
    Host host = replica.host();
    host.journal().whenDurable(() -> host.peers().send(to, message));
  }
}
