package dev.baton.core.compaction;

import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.RetentionLimits;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.CompactionPause;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.OfferReport;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.DataContent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's care of one compacted partition. It looks on a timer whether a pass is due, so a write
 * costs it nothing. Other topics have no such object.
 */
public final class Compaction {
  private static final long MIN_LOOK_MS = 500;
  private static final long MAX_LOOK_MS = 5_000;
  private static final long MAX_BACKOFF_MS = 60_000;

  /** A restart or a short handoff is no news. */
  private static final long REPORTED_AFTER_MS = 30_000;

  /** A pass may hold two nodes' key maps, which other partitions need. */
  private static final long OFFER_TIMEOUT_MS = 600_000;

  /** What compaction needs of the leader's other services. */
  public interface Leader {
    /** A time that has surely passed. */
    long passedMs();

    /** What the clocks have jumped over on their way to it. */
    ClockSteps clockSteps();

    /** A time that errs on the late side. */
    long appendMs();

    /** Runs the action once {@link #configure} has been given every change made before now. */
    void whenConfigIsConfirmed(Runnable action);

    /** Starts the pass once retention has had its turn, and keeps that off the pass's inputs. */
    void holdRetentionFor(Runnable pass);

    /** Ends that hold, or the wait for it. */
    void resumeRetention();

    /** Aborts the transactions that hold back more of these chunks than the disks can spare. */
    void makeRoomAmong(List<Chunk> held);
  }

  private final Resources resources;
  private final Scheduler scheduler;
  private final Compactions all;
  private final Replica replica;
  private final Leadership term;
  private final Leader leader;
  private final Ages ages = new Ages();
  private final Set<Integer> withoutRoom = new HashSet<>();
  private Topic topic;
  private CleanupPolicy policy;
  private Scheduler.Timer timer;
  private @Nullable Pass pass;
  private boolean proposing;

  private long backoffMs;
  private long retryAtMs;

  /** Why the last pass failed or could not start, until one gets further. */
  private @Nullable String obstacle;

  /** When it last had nothing to do, or made progress. */
  private long contentAtMs;

  /** Whether the last swap went without a member. */
  private boolean leavesMemberOut;

  // Whether a client's Trim has ended the present pass, and the one before it.
  private boolean isTrimmed;
  private boolean wasLastTrimmed;

  Compaction(
      Resources resources,
      Compactions all,
      Replica replica,
      Leadership term,
      Leader leader,
      Topic topic) {
    this.resources = resources;
    this.scheduler = resources.host.scheduler();
    this.all = all;
    this.replica = replica;
    this.term = term;
    this.leader = leader;
    this.topic = topic;
    this.policy = CleanupPolicy.of(topic);
    this.contentAtMs = scheduler.nowMs();
    this.timer =
        scheduler.after(MIN_LOOK_MS + resources.host.random().nextLong(lookMs()), this::look);
  }

  void configure(Topic latest) {
    topic = latest;
    policy = CleanupPolicy.of(latest);
  }

  void stop() {

    timer.cancel();
    if (pass != null) {
      pass.end(null);
    }
  }

  void onReport(Member from, OfferReport report) {
    if (pass != null) {
      pass.onReport(from, report);
    }
  }

  void onClientTrim(long beforeOffset) {
    isTrimmed |= wouldEndPass(beforeOffset);
  }

  /** Once a client's Trim has ended a pass, the next pass goes first. */
  boolean shouldClientTrimWait(long beforeOffset) {
    return wasLastTrimmed && !isTrimmed && wouldEndPass(beforeOffset);
  }

  Window window() {
    ages.advance(replica.state().data(), leader.passedMs(), leader.clockSteps(), scheduler.nowMs());
    return new Window(
        replica.state().data(),
        policy,
        ages,
        Adoptions.isUnreleased(replica.route()),
        Adoptions.unwrittenFrom(replica.route(), replica.state().data().imports()));
  }

  RetentionLimits retention() {
    return RetentionLimits.of(topic);
  }

  void whenConfigIsConfirmed(Runnable action) {
    leader.whenConfigIsConfirmed(action);
  }

  void holdRetentionFor(Runnable pass) {
    leader.holdRetentionFor(pass);
  }

  void propose(Compact.Builder step, Consumer<Reply> done) {
    term.propose(
        Entry.newBuilder().setFeatureLevel(FeatureLevel.COMPACTION).setCompact(step), done);
  }

  int minInSyncReplicas() {
    return TopicSetting.minInSyncReplicas(topic);
  }

  void onNoRoom(int member) {
    withoutRoom.add(member);
  }

  /**
   * One full disk must not fill the others. It gets three passes first, as only one that it takes
   * part in can free it.
   */
  boolean mayLeaveOut(int member) {
    return withoutRoom.contains(member) && (leavesMemberOut || backoffMs >= 4 * MIN_LOOK_MS);
  }

  void onSwapped(boolean byAll) {
    leavesMemberOut = !byAll;
    if (byAll) {
      withoutRoom.clear();
    }
    resources.host.observer().on(Observer.Event.COMPACTED, replica.id());
    noteContent();
  }

  void onPassEnded(@Nullable String failure) {
    pass = null;
    wasLastTrimmed = isTrimmed;
    isTrimmed = false;
    leader.resumeRetention();
    if (failure != null) {
      obstacle = failure;
      backoffMs = Math.clamp(2 * backoffMs, MIN_LOOK_MS, MAX_BACKOFF_MS);
      retryAtMs = scheduler.nowMs() + backoffMs;
    }
  }

  private boolean wouldEndPass(long beforeOffset) {
    DataContent data = replica.state().data();
    CleaningPass logged = data.cleaned().pass();
    return pass != null
        && pass.hasBegun()
        && beforeOffset <= data.endOffset()
        && !data.chunksBetween(logged == null ? 0 : logged.getDoneTo(), beforeOffset).isEmpty();
  }

  private void look() {
    String blocked = Holders.obstacle(replica.route(), resources.host.directory());
    if (pass == null) {
      startIfDue(blocked);
    } else if (blocked != null) {
      pass.end(blocked);
    } else if (pass.isOvertaken()) {
      pass.end(Pass.OVERTAKEN);
    } else if (pass.waitedMs() >= OFFER_TIMEOUT_MS) {
      pass.end(pass.awaited());
    } else if (pass.waitedMs() >= REPORTED_AFTER_MS) {
      obstacle = pass.awaited();
    }
    all.setPause(replica.id(), pause());
    timer = scheduler.after(pass != null && pass.hasBegun() ? MIN_LOOK_MS : lookMs(), this::look);
  }

  private void startIfDue(@Nullable String blocked) {
    if (proposing) {
      return;
    }
    Window window = window();
    Chunk toClose = window.chunkToClose();
    if (window.needsMark()) {
      // Dated only now that the swap is known to have committed, however long that took.
      var mark = Compact.Mark.newBuilder().setOffset(window.data().cleaned().cleanedTo());
      prepare(Compact.newBuilder().setMark(mark.setAtMs(leader.appendMs())));
    } else if (toClose == null && window.end() == 0) {
      awaitTransactions(window, blocked);
    } else if (blocked != null) {
      obstacle = blocked;
    } else if (toClose != null) {
      prepare(
          Compact.newBuilder()
              .setCut(Compact.Cut.newBuilder().setFirstOffset(toClose.getFirstOffset())));
    } else if (scheduler.nowMs() >= retryAtMs) {
      pass = new Pass(resources, this, replica);
    }
  }

  private void awaitTransactions(Window window, @Nullable String blocked) {
    List<Chunk> held = window.heldBack();
    if (held.isEmpty()) {
      noteContent();
    } else if (blocked != null) {
      obstacle = blocked;
    } else {
      obstacle = "a transaction is open at offset " + window.data().stableOffset();
      leader.makeRoomAmong(held);
    }
  }

  private void prepare(Compact.Builder step) {
    proposing = true;
    propose(step, _ -> proposing = false);
  }

  private void noteContent() {
    contentAtMs = scheduler.nowMs();
    obstacle = null;
    backoffMs = 0;
  }

  private @Nullable CompactionPause pause() {
    return obstacle == null || scheduler.nowMs() - contentAtMs < REPORTED_AFTER_MS
        ? null
        : CompactionPause.newBuilder()
            .setPartitions(1)
            .setDirtyBytes(replica.state().data().records().bytes())
            .setPartition(topic.getName() + "-" + replica.id().index())
            .setCause(obstacle)
            .build();
  }

  /** A topic with short times gets a quick answer, and all others cost next to nothing. */
  private long lookMs() {
    long soonestMs = Math.min(policy.segmentMs(), policy.maxLagMs());
    return proposing ? MIN_LOOK_MS : Math.clamp(soonestMs / 2, MIN_LOOK_MS, MAX_LOOK_MS);
  }
}
