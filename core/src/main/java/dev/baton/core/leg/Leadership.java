package dev.baton.core.leg;

import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.Stamp;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.peer.Link;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NoOp;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One term at the head of a leg: it appends entries, commits them, and confirms reads. */
public final class Leadership {
  /** Longer than a former leader goes on serving its consumers. */
  private static final long NEW_FOR_MS = 1_000;

  private record Barrier(long round, Consumer<Reply> done) {}

  /** They are linked by rising index, as a queue's own objects would be two more cache misses. */
  private static final class Proposal {
    final long index;
    final Consumer<Reply> done;
    final boolean isUnsequenced;
    @Nullable Proposal next;

    Proposal(long index, Consumer<Reply> done, boolean isUnsequenced) {
      this.index = index;
      this.done = done;
      this.isUnsequenced = isUnsequenced;
    }
  }

  /** The incarnations that have confirmed the log up to an index. */
  private final class Holders implements IntFunction<@Nullable Member> {
    private final long index;

    Holders(long index) {
      this.index = index;
    }

    @Override
    public @Nullable Member apply(int node) {
      return matchIndex(node) >= index ? receiver(node) : null;
    }
  }

  private final Replica replica;
  private final PersistentState persistent;
  private final Host host;
  private final int self;
  private final long leg;
  private final long term;
  @Hot private final Quorum quorum;
  @Hot private final Handoff handoff;
  @Hot private final InSyncReplicas copies;

  final PersistentState.Outcomes outcomes = this::onOutcome;

  private @Nullable Proposal firstProposal;
  private @Nullable Proposal lastProposal;
  @Hot private final Deque<Barrier> barriers = new ArrayDeque<>(0);
  private final List<Consumer<Reply>> tooLate = new ArrayList<>();
  private final List<Runnable> atEnd = new ArrayList<>();

  /** Only entries from here on may be committed by counting replicas. */
  private final long firstIndex;

  private @Nullable Object service;

  private long syncingIndex;
  private long syncedIndex;
  private long lastPlanIndex;
  private boolean sealing;
  private boolean ended;
  private boolean isNew = true;

  Leadership(Replica replica) {
    this.replica = replica;
    this.persistent = replica.persistent();
    this.host = replica.host();
    this.self = host.node();
    this.leg = persistent.legNumber();
    this.term = persistent.term();
    this.quorum = new Quorum(persistent.leg());
    this.handoff = new Handoff(replica);
    this.copies = new InSyncReplicas(replica, this::matchIndex);
    this.firstIndex = persistent.log().lastIndex() + 1;
  }

  /** Whether a proposal made now would be appended. */
  public boolean takesWrites() {
    return !sealing && !ended;
  }

  /**
   * Unless it is zero, a client's write should ask again after so long. See {@link UrgentHandoff}.
   */
  public long writeWaitMs() {
    UrgentHandoff urgent = handoff.urgent();
    return urgent == null || !takesWrites() ? 0 : urgent.writeWaitMs();
  }

  boolean isHandingOff() {
    return handoff.isUnderWay();
  }

  boolean hasUrgentHandoff() {
    return handoff.urgent() != null;
  }

  /** Whether an entry could commit without the members that are out of reach, or are leaving. */
  public boolean hasQuorumThatStays() {
    return !host.directory().isLeaving(self)
        && quorum.isReached(
            node -> host.directory().isLeaving(node) ? null : replica.participant(node));
  }

  /**
   * Whether a quorum still followed this term at that time, which costs no message. A member that
   * gives up on its leader resets their link, and that ends its feed.
   */
  public boolean wasFollowedAt(long atMs) {
    return !replica.hasMissedResets()
        && quorum.isReached(
            node -> {
              Link link = host.directory().link(node);
              boolean hasAnswered =
                  link != null && link.delay.hasAnsweredSince(atMs) && matchIndex(node) > 0;
              return node == self || hasAnswered ? receiver(node) : null;
            });
  }

  /** Has {@link Replica#prefetch} load the service's {@link Hot} objects too. */
  public void prefetchWith(Object servesTheTerm) {
    service = servesTheTerm;
  }

  public long lastIndex() {
    return persistent.log().lastIndex();
  }

  /** The leg's members, in a form that each batch can read at little cost. */
  public Quorum members() {
    return quorum;
  }

  public InSyncReplicas copies() {
    return copies;
  }

  public long uncommittedBytes() {
    return persistent.log().bytes(persistent.commitIndex(), persistent.log().lastIndex());
  }

  /**
   * Appends an entry, and answers with the outcome of folding it in. Answers keep their order. One
   * that comes too late for this leg is {@code NO_LEADER}, when the term ends.
   */
  public void propose(Entry.Builder entry, Consumer<Reply> done) {
    if (isInTime(done)) {
      long index = append(entry);
      await(new Proposal(index, done, false));
      sealing = entry.hasSeal();
      if (entry.hasPlan()) {
        lastPlanIndex = index;
      }
    }
  }

  /**
   * The same for a producer's batch, which is encoded with no copy in between. One without sequence
   * numbers may be answered after the term has ended. The answer may come while the loop is forked,
   * as may that to a commit.
   */
  public void propose(Records records, Stamp stamp, Consumer<Reply> done) {
    if (isInTime(done)) {
      long index = append(replica.pool().encode(leg, term, records, stamp), Entry.BodyCase.RECORDS);
      if (records.getScheduledCount() > 0) {
        // Its outcome may start a delivery, which reads the store.
        persistent.keepOnLoop();
      }
      await(new Proposal(index, done, !records.hasProducerId()));
    }
  }

  /** See {@link Feeds#noteReadReplica}. */
  public void noteReadReplica(int node) {
    replica.feeds().noteReadReplica(node);
  }

  /**
   * Answers once a quorum has confirmed that the state here holds all that committed before now.
   */
  public void barrier(Consumer<Reply> done) {
    if (ended) {
      done.accept(Replies.of(Status.NO_LEADER));
      return;
    }
    barriers.add(new Barrier(replica.feeds().startRound(), done));
    replica.flushSoon();
  }

  /** Whether the term's first entry, and so all that it inherited, has committed. */
  public boolean isOpen() {
    return persistent.commitIndex() >= firstIndex;
  }

  /** Runs the action once the term's first entry, and so all that it inherited, has committed. */
  public void whenOpen(Runnable action) {
    barriers.addFirst(
        new Barrier(
            0,
            reply -> {
              if (Replies.isOk(reply)) {
                action.run();
              }
            }));
    replica.flushSoon();
  }

  /** Runs the action when the term ends, after every proposal and barrier has been answered. */
  public void whenEnded(Runnable action) {
    atEnd.add(action);
  }

  /** Passes the lead to another member as soon as it is ready. Zero calls that off. */
  public void handOverTo(int member) {
    if (!ended) {
      handoff.setHeir(member);
      replica.retarget();
    }
  }

  long term() {
    return term;
  }

  /** Whether consumers may still be reading at the former leader. */
  boolean isNew() {
    return isNew;
  }

  /**
   * An inherited seal may have committed and started the next leg, so it must be carried through.
   */
  void start() {
    host.scheduler().after(NEW_FOR_MS, () -> isNew = false);
    Log log = persistent.log();
    for (long index = persistent.commitIndex() + 1; index <= log.lastIndex(); index++) {
      sealing |= log.entry(index).body() == Entry.BodyCase.SEAL;
    }
    if (sealing) {
      replica.report(Observer.Event.INHERITED_SEAL);
      append(Entry.newBuilder().setNoOp(NoOp.getDefaultInstance()));
    } else {
      append(opening());
    }
  }

  /** Members that have restarted together may be on old disks, so the log may fork here. */
  private Entry.Builder opening() {
    Entry.Builder entry = Entry.newBuilder().setOpen(Open.newBuilder().setLeader(host.node()));
    if (host.directory().nodeState().getFeatureLevel() < FeatureLevel.PROOFS
        || replica.id().topic() == PartitionId.GROUPS_TOPIC) {
      return entry;
    }
    entry.setFeatureLevel(FeatureLevel.PROOFS);
    List<Member> members = persistent.leg().getMembersList();
    if (members.stream().filter(it -> it.equals(replica.participant(it.getNode()))).count()
        <= members.size() / 2) {
      entry
          .getOpenBuilder()
          .setRestartIndex(replica.id().isData() ? 0 : persistent.log().lastIndex() + 1)
          .setRestartAtMs(host.scheduler().wallClockMs());
      if (!replica.id().isData()
          && host.directory().nodeState().getFeatureLevel() >= FeatureLevel.OLDER_RESTARTS) {
        entry
            .setFeatureLevel(FeatureLevel.OLDER_RESTARTS)
            .getOpenBuilder()
            .setKeepsOlderRestarts(true);
      }
    }
    return entry;
  }

  void reconsiderHandoff() {
    handoff.reconsider();
  }

  /** Whether {@link #advance} can neither confirm a read nor seal. */
  boolean isSteady() {
    return barriers.isEmpty() && !handoff.isUnderWay();
  }

  /** Whether a member's progress matters only as far as it commits an entry. */
  boolean awaitsOnlyCommits() {
    return isSteady() && takesWrites() && !copies.isAwaited();
  }

  @Nullable Object service() {
    return service;
  }

  /** Takes every step that the members' progress allows. */
  void advance() {
    copies.review();
    long commitIndex = persistent.commitIndex() < persistent.log().lastIndex() ? quorumIndex() : 0;
    if (commitIndex >= firstIndex && commitIndex > persistent.commitIndex()) {
      commit(commitIndex);
    }
    if (persistent.commitIndex() < firstIndex) {
      return;
    }
    while (!barriers.isEmpty() && isConfirmed(barriers.getFirst().round())) {
      barriers
          .removeFirst()
          .done()
          .accept(
              Reply.newBuilder()
                  .setIndex(persistent.commitIndex())
                  .setRouteVersion(replica.route().getVersion())
                  .build());
    }
    // A plan that is still on its way may cancel the one that the state shows.
    if (takesWrites() && lastPlanIndex <= persistent.commitIndex()) {
      Leg next = handoff.nextLegIfReady().orElse(null);
      if (next != null) {
        propose(Entry.newBuilder().setSeal(Seal.newBuilder().setNext(next)), _ -> {});
      }
    }
  }

  /**
   * The leader's own copy counts like any other: once it is on disk. A store that is behind holds
   * back a data partition's writes, but not the first commit of a term, which ends its election.
   */
  void sync() {
    long index = persistent.log().lastIndex();
    if (index > syncingIndex) {
      syncingIndex = index;
      if (replica.id().isData() && persistent.commitIndex() >= firstIndex) {
        replica.syncs().holdSync(this, index);
      } else {
        replica.syncs().add(() -> onSynced(index));
      }
    }
  }

  void onSynced(long index) {
    syncedIndex = index;
    // Mostly the leader's own copy is the first, and commits nothing until an Ack comes.
    if (quorum.size() == 1
        || replica.feeds().anyMatchesAfter(persistent.commitIndex())
        || !awaitsOnlyCommits()) {
      replica.flushSoon();
    }
  }

  private void onOutcome(long index, Reply reply) {
    if (firstProposal != null && firstProposal.index == index) {
      // Only callers that wait for their own copy of the state need the index.
      Reply answer = replica.id().isData() ? reply : reply.toBuilder().setIndex(index).build();
      takeProposal().done.accept(answer);
    }
  }

  void end() {
    ended = true;
    copies.end();
    while (firstProposal != null) {
      Proposal proposal = takeProposal();
      if (proposal.isUnsequenced) {
        persistent.unsettled().add(proposal.index, leg, term, proposal.done);
      } else {
        proposal.done.accept(Replies.of(Status.OUTCOME_UNKNOWN));
      }
    }
    while (!barriers.isEmpty()) {
      barriers.removeFirst().done().accept(Replies.of(Status.NO_LEADER));
    }
    tooLate.forEach(done -> done.accept(Replies.of(Status.NO_LEADER)));
    atEnd.forEach(Runnable::run);
  }

  /**
   * The writes before this term's own seal are first answered, as far as that takes no long wait.
   */
  private void commit(long index) {
    if (sealing && persistent.log().entry(index).body() == Entry.BodyCase.SEAL) {
      if (index - 1 > persistent.commitIndex()) {
        replica.commit(index - 1);
      }
      if (ended || copies.holdsSeal()) {
        return;
      }
    }
    replica.commit(index);
  }

  private void await(Proposal proposal) {
    if (lastProposal == null) {
      firstProposal = proposal;
    } else {
      lastProposal.next = proposal;
    }
    lastProposal = proposal;
  }

  private Proposal takeProposal() {
    Proposal first = requireNonNull(firstProposal);
    firstProposal = first.next;
    // One that the collector has promoted would keep all later ones alive.
    first.next = null;
    if (firstProposal == null) {
      lastProposal = null;
    }
    return first;
  }

  /** If not, the proposal is answered, now or when the term ends. */
  private boolean isInTime(Consumer<Reply> done) {
    if (ended) {
      done.accept(Replies.of(Status.NO_LEADER));
      return false;
    }
    if (sealing) {
      tooLate.add(done);
      return false;
    }
    return true;
  }

  private long append(Entry.Builder entry) {
    return append(
        replica.pool().encode(entry.setLeg(leg).setTerm(term).build()), entry.getBodyCase());
  }

  private long append(long handle, Entry.BodyCase body) {
    persistent.append(handle, leg, term, body);
    replica.flushSoon();
    return persistent.log().lastIndex();
  }

  private long quorumIndex() {
    long highest = 0;
    for (int i = 0; i < quorum.size(); i++) {
      long index = matchIndex(quorum.node(i));
      if (index > highest
          && index > persistent.commitIndex()
          && quorum.isReached(new Holders(index))) {
        highest = index;
      }
    }
    return highest;
  }

  private boolean isConfirmed(long round) {
    return quorum.isReached(
        node -> {
          Feed feed = replica.feeds().to(node);
          return feed == null || feed.confirmedRound >= round ? receiver(node) : null;
        });
  }

  private long matchIndex(int node) {
    if (node == self) {
      return syncedIndex;
    }
    Feed feed = replica.feeds().to(node);
    return feed == null ? 0 : feed.matchIndex;
  }

  private @Nullable Member receiver(int node) {
    if (node == self) {
      return host.self();
    }
    Feed feed = replica.feeds().to(node);
    return feed == null ? null : feed.receiver;
  }
}
