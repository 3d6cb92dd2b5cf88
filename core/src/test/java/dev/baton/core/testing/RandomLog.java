package dev.baton.core.testing;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Release;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Token;
import dev.baton.core.proto.Trim;
import dev.baton.core.state.PartitionState;
import dev.baton.core.state.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A committed log of a user's partition, with every kind of entry, and the state after each. */
public final class RandomLog {
  public final List<Entry> entries = new ArrayList<>();
  public final List<Reply> replies = new ArrayList<>();

  /** By index, so the first is the empty state. */
  public final List<Snapshot> snapshots = new ArrayList<>();

  private final PartitionState state = new PartitionState(Samples.emptyPartition());
  private final MemoryStore store = new MemoryStore();
  private final Random random;
  private long term = Ballot.FIRST_TERM;
  private long nowMs;

  public RandomLog(Random random, int length) {
    this.random = random;
    snapshots.add(state.snapshot());
    while (entries.size() < length) {
      nowMs += random.nextInt(5_000);
      Entry entry = next().setLeg(state.route().getLeg().getNumber()).setTerm(term).build();
      entries.add(entry);
      replies.add(state.apply(entry, store));
      snapshots.add(state.snapshot());
      term = entry.hasSeal() ? Ballot.FIRST_TERM : term;
    }
  }

  private Entry.Builder next() {
    Entry.Builder entry = Entry.newBuilder();
    Route route = state.route();
    if (!route.getOpen() || random.nextInt(15) == 0) {
      term += route.getOpen() ? 1 : random.nextInt(2);
      return entry.setOpen(
          Open.newBuilder().setLeader(route.getLeg().getMembers(random.nextInt(3)).getNode()));
    }
    return switch (random.nextInt(14)) {
      case 0 -> entry.setCommit(commit());
      case 1 -> entry.setFence(Fence.newBuilder().setShardEpoch(random.nextInt(4)));
      case 2 ->
          entry.setTrim(
              Trim.newBuilder().setBeforeOffset(random.nextLong(state.data().endOffset() + 2)));
      case 3 -> entry.setPlan(plan(route));
      case 4 -> entry.setSeal(seal(route));
      case 5 -> entry.setRelease(Release.getDefaultInstance());
      case 6, 7 -> entry.setDeliver(deliver());
      default -> entry.setRecords(records());
    };
  }

  private Records.Builder records() {
    int count = 1 + random.nextInt(2);
    Records.Builder records =
        Samples.records("entry " + entries.size(), count)
            .setAppendTimeMs(nowMs)
            .setMaxTimestamp(random.nextInt(100));
    if (random.nextBoolean()) {
      records
          .setProducerId(random.nextInt(2))
          .setProducerEpoch(random.nextInt(8) / 7)
          .setFirstSequence(random.nextInt(4))
          .setElapsedMs(random.nextInt(1 << 30));
    }
    if (random.nextBoolean()) {
      records.addScheduled(
          Scheduled.newBuilder()
              .setDueMs(nowMs + random.nextInt(30_000))
              .setPayload(records.getPayload()));
    }
    ChunkOrBuilder open = state.data().records().open();
    return open != null && random.nextInt(3) == 0
        ? records.setClosesChunk(open.getFirstOffset())
        : records;
  }

  private Deliver.Builder deliver() {
    Deliver.Builder deliver = Deliver.newBuilder().setAppendTimeMs(nowMs);
    for (Schedule.Ticket ticket : state.data().schedule().due(nowMs, 3)) {
      Batch batch = store.batches(Samples.PARTITION.lane(ticket.lane())).get(ticket.offset());
      deliver.addMessagesBuilder().setLane(ticket.lane()).setBatch(requireNonNull(batch));
    }
    return deliver;
  }

  private Commit.Builder commit() {
    return Commit.newBuilder()
        .setGroup("group" + random.nextInt(3))
        .setOffset(random.nextInt(100))
        .setDrop(random.nextInt(8) == 0)
        .setToken(
            Token.newBuilder().setShardEpoch(random.nextInt(4)).setCounter(random.nextInt(9)));
  }

  private Plan.Builder plan(Route route) {
    int first = 1 + random.nextInt(4);
    Leg target = Samples.leg(0, Samples.CLUSTER, List.of(first, first + 1, first + 2));
    return Plan.newBuilder()
        .setMoveId(random.nextInt(3))
        .setPlacementVersion(route.getPlacementVersion())
        .setTarget(Routes.seats(target));
  }

  private static Seal.Builder seal(Route route) {
    Seats seats = route.hasPlanned() ? route.getPlanned() : Routes.seats(route.getLeg());
    return Seal.newBuilder()
        .setNext(
            Samples.leg(route.getLeg().getNumber() + 1, seats.getCluster(), seats.getNodesList()));
  }
}
