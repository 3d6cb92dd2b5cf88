package dev.baton.core.leg;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Resign;
import dev.baton.core.proto.VoteReply;
import dev.baton.core.proto.VoteRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Finds a leg's leader. There is no election timeout: a member trusts its leader until their link
 * goes down or the leader resigns.
 *
 * <pre>
 * following  --leader lost-->           waiting    for a turn: in rank order, then in the {@link Window}
 * waiting    --turn, and a quorum up--> pre-vote   changes nothing, so it cannot disturb a leader
 * pre-vote   --quorum-->                vote       in the next term
 * vote       --quorum-->                leading
 * following  --leader stays slow-->     vote       with no pre-vote, as it is meant to disturb
 * any        --an Append-->             following
 * any        --no outcome in time-->    pre-vote   late votes can still win the term
 * </pre>
 */
final class Election {
  private static final long RANK_DELAY_MS = 40;
  private static final long FIRST_RETRY_MS = 100;
  private static final long LAST_RETRY_MS = 1_600;

  /** A slow leader has this long to hand over, which leaves no write's outcome in doubt. */
  private static final long HANDOVER_MS = 400;

  /** How much longer a slow member waits for its turn, and each later rival to depose one. */
  private static final long SLOW_TURN_MS = 500;

  /** After this long with no leader, a slow one is better than none. */
  private static final long SLOW_PASSED_OVER_MS = 3_000;

  /** A drained member is idle, and with only its rank to wait for it would outrun the busy ones. */
  private static final long DRAINED_TURN_MS = 300;

  private static final long ABSTAIN_MS = 2_000;

  /** A node that is up has heard of a start by then. */
  private static final long WITNESSES_MS = 2_000;

  private static final class Campaign {
    final long term;
    final boolean preVote;
    final Map<Integer, Member> supporters = new HashMap<>();

    Campaign(long term, boolean preVote) {
      this.term = term;
      this.preVote = preVote;
    }
  }

  private final Replica replica;
  private final PersistentState persistent;
  private final Host host;
  private @Nullable Member leader;
  private @Nullable Campaign campaign;

  /** This term's own call for votes. One that comes after the next pre-vote began still counts. */
  private @Nullable Campaign candidacy;

  private long leaderChangedAtMs;
  private Scheduler.@Nullable Timer turn;
  private long retryMs = FIRST_RETRY_MS;
  private long abstainsUntilMs;
  private boolean hasStoodInstead;

  /** Whether its turn among the members has come, and it waits for one in its node's window. */
  private boolean awaitsWindow;

  Election(Replica replica) {
    this.replica = replica;
    this.persistent = replica.persistent();
    this.host = replica.host();
  }

  @Nullable Member leader() {
    return leader;
  }

  /** The first leader that a seal names needs no election, but only in the named incarnation. */
  void enterLeg() {
    settleOn(null);
    if (!replica.mayTakePart()) {
      return;
    }
    Member first = persistent.leg().getMembers(0);
    boolean untouched =
        persistent.term() == Ballot.FIRST_TERM
            && persistent.lastBallot().leg() < persistent.legNumber();
    if (!untouched) {
      // There may well be a leader, which will soon say so.
      awaitTurn(FIRST_RETRY_MS);
    } else if (first.equals(host.self())) {
      lead();
    } else if (first.equals(replica.participant(first.getNode()))) {
      settleOn(first);
    } else {
      awaitTurn(0);
    }
  }

  void stop() {
    settleOn(null);
  }

  @SuppressWarnings("ReferenceEquality")
  void follow(Member sender, long term) {
    if (term > persistent.term()) {
      // The sender's own facts may just have made this node the first leader of the leg.
      replica.stepDown();
      persistent.enterTerm(term, null);
      settleOn(sender);
    } else if (!sender.equals(leader)) {
      settleOn(sender);
    } else if (sender != leader) {
      leader = sender; // The link's own instance, so the next comparison reads no field.
    }
  }

  /** Moves on to a later term whose leader, if it has one, is not known. */
  void learnTerm(long term) {
    if (term > persistent.term()) {
      replica.stepDown();
      persistent.enterTerm(term, null);
      loseLeader(retryMs);
    }
  }

  /** Leaves the next election to the others, even though this log is the longest. */
  void abstain() {
    abstainsUntilMs = host.scheduler().nowMs() + ABSTAIN_MS;
  }

  void loseLeader(long delayMs) {
    settleOn(null);
    awaitTurn(delayMs);
  }

  void onReset(int node) {
    if (leader == null) {
      if (turn == null) {
        awaitTurn(0);
      }
    } else if (leader.getNode() == node) {
      if (leader.equals(replica.participant(node))) {
        askLeader();
      } else {
        loseLeader(0);
      }
    }
  }

  /** The members that could lead in place of a slow one, the likeliest first. */
  List<Integer> successors() {
    NodeDirectory directory = host.directory();
    return line().stream().filter(node -> isPrompt(node) && !directory.isDraining(node)).toList();
  }

  void deposeIfSlow() {
    SlowNodes slow = host.directory().slowNodes();
    if (leader == null || !slow.contains(leader.getNode())) {
      return;
    }
    // A starved leader would take seconds to hand over.
    long graceMs = slow.isStarved(leader.getNode()) ? 0 : HANDOVER_MS;
    // Rivals take turns against one that was elected while slow too, or they would split the vote.
    long ledForMs = host.scheduler().nowMs() - leaderChangedAtMs;
    long overdueMs = Math.min(slow.slowForMs(leader.getNode()), ledForMs) - graceMs;
    if (overdueMs < 0 || !replica.mayTakePart() || replica.leadership() != null) {
      return;
    }
    int place = successors().indexOf(host.node());
    if (place >= 0 && overdueMs >= place * SLOW_TURN_MS && hasPromptQuorum()) {
      replica.report(Observer.Event.DEPOSED);
      settleOn(null);
      persistent.enterTerm(persistent.term() + 1, host.self());
      canvass(new Campaign(persistent.term(), false));
    }
  }

  void onResign(Member from, Resign resign) {
    if (from.equals(leader) && resign.getTerm() >= persistent.term()) {
      loseLeader(0);
    }
  }

  void onRequest(Member from, VoteRequest request) {
    int order =
        new Ballot(request.getLastLeg(), request.getLastTerm()).compareTo(persistent.lastBallot());
    if (order == 0) {
      order = Long.compare(request.getLastIndex(), persistent.log().lastIndex());
    }
    boolean deserved =
        request.getPreVote() ? preVote(from, request, order) : vote(from, request, order);
    boolean standsInstead =
        deserved && request.getPreVote() && order == 0 && mayStandInsteadOf(from.getNode());
    boolean granted = deserved && !standsInstead;
    PeerMessage reply =
        replica.address(
            PeerMessage.newBuilder()
                .setVoteReply(
                    VoteReply.newBuilder()
                        .setTerm(granted ? request.getTerm() : persistent.term())
                        .setPreVote(request.getPreVote())
                        .setGranted(granted)));
    host.journal().whenDurable(() -> host.peers().send(from, reply));
    hasStoodInstead |= standsInstead;
    // A drained member's last pre-vote may have come too early, and its next turn is far off.
    boolean isIdle =
        campaign == null || (campaign.preVote && host.directory().isDraining(host.node()));
    if (standsInstead || (order < 0 && leader == null && isIdle && isPrompt(host.node()))) {
      stand();
    }
  }

  /**
   * A drained winner would hand over again, and its clients would move twice. A candidate is
   * refused only once in an election, as it may reach voters that this node does not.
   */
  private boolean mayStandInsteadOf(int candidate) {
    return !hasStoodInstead
        && (host.directory().isDraining(candidate) || isOutOfTurn(candidate))
        && successors().contains(host.node());
  }

  /**
   * A busy node's timers are later than the delay between ranks. The less busy of two heirs would
   * win every partition of a dead leader, and be overloaded. Where a candidate needs no vote from
   * here, a rival would only split the votes.
   */
  private boolean isOutOfTurn(int candidate) {
    return rank(host.node()) < rank(candidate)
        && host.scheduler().nowMs() >= abstainsUntilMs
        && !Quorum.isReached(
            persistent.leg(), node -> node == host.node() ? null : replica.participant(node));
  }

  void onReply(Member from, VoteReply reply) {
    Campaign answered = reply.getPreVote() ? campaign : candidacy;
    if (!reply.getGranted()) {
      if (!awaitsWindow) {
        replica.elections().leave(replica);
      }
      learnTerm(reply.getTerm());
    } else if (answered != null
        && answered.term == reply.getTerm()
        && answered.preVote == reply.getPreVote()) {
      support(answered, from);
    }
  }

  private boolean preVote(Member from, VoteRequest request, int logOrder) {
    if (leader != null && leader.getNode() == from.getNode()) {
      loseLeader(0);
    }
    if (leader != null) {
      if (leader.equals(host.self())) {
        replica.prompt(from.getNode());
      } else {
        askLeader();
      }
      return false;
    }
    if (logOrder < 0 || request.getTerm() <= persistent.term() || awaitsWitnesses()) {
      return false;
    }
    if (isPassedOver(from.getNode())) {
      return false;
    }
    if (logOrder > 0 || rank(from.getNode()) < rank(host.node())) {
      campaign = null;
      replica.elections().leave(replica);
      awaitTurn(patienceMs());
    }
    return true;
  }

  /**
   * A slow node has lost its clients and is sent little, so its votes can outrun those of its busy
   * heirs. It would win, be deposed, and win again, and meanwhile nobody would take writes.
   */
  private boolean isPassedOver(int candidate) {
    return host.directory().isSlow(candidate)
        && host.scheduler().nowMs() - leaderChangedAtMs < SLOW_PASSED_OVER_MS
        && hasPromptQuorum();
  }

  private boolean hasPromptQuorum() {
    return Quorum.isReached(
        persistent.leg(), node -> isPrompt(node) ? replica.participant(node) : null);
  }

  private boolean vote(Member from, VoteRequest request, int logOrder) {
    learnTerm(request.getTerm());
    if (logOrder < 0 || request.getTerm() < persistent.term() || !persistent.mayVoteFor(from)) {
      return false;
    }
    persistent.enterTerm(request.getTerm(), from);
    return true;
  }

  /** A node that does not lead answers any Ack with a Resign, in case an earlier one was lost. */
  private void askLeader() {
    Ack.Builder question = Ack.newBuilder().setTerm(persistent.term()).setRefused(true);
    replica.send(requireNonNull(leader), PeerMessage.newBuilder().setAck(question));
  }

  private void awaitTurn(long delayMs) {
    cancelTurn();
    if (replica.mayTakePart()) {
      long jitterMs = host.random().nextLong(delayMs / 2 + 1);
      long drainedMs = host.directory().isDraining(host.node()) ? DRAINED_TURN_MS : 0;
      long placeMs =
          isPrompt(host.node()) ? rank(host.node()) * RANK_DELAY_MS + drainedMs : SLOW_TURN_MS;
      turn = host.scheduler().after(delayMs + jitterMs + placeMs, this::onTurn);
    }
  }

  /** A node's place among the members that are up. The slow ones come last. */
  private int rank(int node) {
    int rank = 0;
    for (int member : line()) {
      if (member == node && !host.directory().isSlow(node)) {
        break;
      }
      rank += isPrompt(member) ? 1 : 0;
    }
    return rank;
  }

  private boolean isPrompt(int node) {
    return replica.participant(node) != null && !host.directory().isSlow(node);
  }

  /**
   * Many partitions have the same members in the same order, so each turns its followers round by a
   * hash of its id. They then share a dead leader's work. One that is full of connections comes
   * last, as it would refuse the partition's clients, but for one that is drained.
   */
  private List<Integer> line() {
    var line = new ArrayList<>(Routes.nodes(persistent.leg()));
    Collections.rotate(line.subList(1, line.size()), Hashing.hash(replica.id().packed()));
    line.sort(Comparator.comparing(node -> host.directory().spareConnections(node) == 0));
    line.sort(Comparator.comparing(host.directory()::isDraining));
    return line;
  }

  private void onTurn() {
    awaitsWindow = true;
    standInTurn();
  }

  void standInTurn() {
    if (awaitsWindow && (!replica.isQuorumUp() || replica.elections().admits(replica))) {
      awaitsWindow = false;
      stand();
      if (campaign == null) {
        replica.elections().leave(replica);
      }
    }
  }

  /** With too few members up it waits, at no cost, for a link to be reset. */
  private void stand() {
    cancelTurn();
    campaign = null;
    if (host.scheduler().nowMs() < abstainsUntilMs) {
      awaitTurn(LAST_RETRY_MS);
    } else if (replica.mayTakePart() && replica.isQuorumUp()) {
      if (awaitsWitnesses()) {
        awaitTurn(FIRST_RETRY_MS);
      } else {
        canvass(new Campaign(persistent.term() + 1, true));
      }
    }
  }

  /** Members that have restarted together may have been restored, which only others can know. */
  private boolean awaitsWitnesses() {
    List<Member> members = persistent.leg().getMembersList();
    List<Member> restarted =
        members.stream().filter(it -> !it.equals(replica.participant(it.getNode()))).toList();
    return restarted.size() > members.size() / 2
        && host.peers().reachableForMs() < WITNESSES_MS
        && host.peers().missesAnyNode();
  }

  /**
   * A campaign that is given up before its votes can arrive never wins, and on full nodes thousands
   * of them would add to the load that delays the votes.
   */
  private long patienceMs() {
    NodeState own = host.directory().nodeState();
    return retryMs + 2L * (own.getRoundTripMs() + own.getSyncMs());
  }

  private void canvass(Campaign next) {
    campaign = next;
    if (!next.preVote) {
      candidacy = next;
    }
    awaitTurn(patienceMs());
    retryMs = Math.min(retryMs * 2, LAST_RETRY_MS);
    Ballot last = persistent.lastBallot();
    VoteRequest.Builder request =
        VoteRequest.newBuilder()
            .setTerm(next.term)
            .setPreVote(next.preVote)
            .setLastIndex(persistent.log().lastIndex())
            .setLastLeg(last.leg())
            .setLastTerm(last.term());
    replica.sendToMembers(PeerMessage.newBuilder().setVoteRequest(request));
    host.journal().whenDurable(() -> support(next, host.self()));
  }

  private void support(Campaign supported, Member voter) {
    supported.supporters.put(voter.getNode(), voter);
    // The candidate's own vote must be on disk, or after a restart it could vote again.
    if ((supported != campaign && supported != candidacy)
        || !supported.supporters.containsKey(host.node())
        || !Quorum.isReached(persistent.leg(), supported.supporters::get)) {
      return;
    }
    // A voter may have been told only after this campaign began.
    if (Quorum.isTurnedBack(persistent.leg(), host.directory())) {
      return;
    }
    if (supported.preVote && supported.term > persistent.term()) {
      persistent.enterTerm(supported.term, host.self());
      canvass(new Campaign(supported.term, false));
    } else if (!supported.preVote && supported.term == persistent.term()) {
      long named =
          persistent.leg().getMembersList().stream()
              .filter(supported.supporters::containsValue)
              .count();
      replica.report(
          named > persistent.leg().getMembersCount() / 2
              ? Observer.Event.ELECTED
              : Observer.Event.ELECTED_BY_ALL_MEMBERS);
      lead();
    }
  }

  private void lead() {
    settleOn(host.self());
    replica.lead();
  }

  private void settleOn(@Nullable Member newLeader) {
    cancelTurn();
    campaign = null;
    candidacy = null;
    replica.elections().leave(replica);
    if (leader != null || newLeader != null) {
      leaderChangedAtMs = host.scheduler().nowMs();
    }
    leader = newLeader;
    if (newLeader != null) {
      retryMs = FIRST_RETRY_MS;
      hasStoodInstead = false;
      replica.noteChange();
    }
  }

  private void cancelTurn() {
    if (awaitsWindow) {
      awaitsWindow = false;
      replica.elections().leave(replica);
    }
    if (turn != null) {
      turn.cancel();
      turn = null;
    }
  }
}
