package dev.baton.sim.check;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A scheduled message appears only through a Deliver, which its leader made when its own wall clock
 * had reached the time that the client asked for. That time had come, unless two clocks were ahead.
 */
final class NeverEarly implements Witness {
  private record Term(PartitionId partition, long leg, long term) {}

  private record Seat(Member member, PartitionId partition) {}

  private record Slot(Term term, long index) {}

  private record Firing(long leaderClockMs, long trueMs) {}

  private final WrongClocks clocks;
  private final Map<Seat, Term> terms = new HashMap<>();

  /** A leader makes one Deliver at a time, so they apply in the order of these times. */
  private final Map<Term, Deque<Firing>> firings = new HashMap<>();

  private final Map<Slot, Firing> made = new HashMap<>();
  private final Map<ByteString, Timed> scheduled = new HashMap<>();
  private final Set<ByteString> fired = new HashSet<>();

  NeverEarly(WrongClocks clocks) {
    this.clocks = clocks;
  }

  void scheduled(Timed timed) {
    scheduled.put(timed.message().payload(), timed);
  }

  void read(Sent batch) {
    Violation.unless(
        !scheduled.containsKey(batch.payload()) || fired.contains(batch.payload()),
        this,
        () -> "%s shows %s, which no leader delivered".formatted(batch.partition(), batch));
  }

  @Override
  public void leading(Member leader, PartitionId partition, long leg, long term) {
    terms.put(new Seat(leader, partition), new Term(partition, leg, term));
  }

  @Override
  public void firing(Member leader, PartitionId partition, long wallClockMs, long trueMs) {
    firingsIn(Objects.requireNonNull(terms.get(new Seat(leader, partition))))
        .add(new Firing(wallClockMs, trueMs));
  }

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (!entry.hasDeliver()) {
      return;
    }
    var term = new Term(partition, entry.getLeg(), entry.getTerm());
    Firing at = made.computeIfAbsent(new Slot(term, index), _ -> firingsIn(term).poll());
    long datedMs = entry.getDeliver().getAppendTimeMs();
    Violation.unless(
        at != null
            && datedMs >= at.trueMs() - clocks.backdatedMs()
            && datedMs <= at.trueMs() + clocks.postdatedMs(),
        this,
        () -> "%s index %d has a date that no clock gave".formatted(partition, index));
    for (Deliver.Message message : entry.getDeliver().getMessagesList()) {
      ByteString payload = Garbling.original(message.getBatch());
      Timed timed = scheduled.get(payload);
      Violation.unless(
          timed != null
              && timed.dueMs() <= Math.min(at.leaderClockMs(), at.trueMs() + clocks.earlyMs()),
          this,
          () -> "%s delivered %s at %s".formatted(partition, timed, at));
      fired.add(payload);
    }
  }

  private Deque<Firing> firingsIn(Term term) {
    return firings.computeIfAbsent(term, _ -> new ArrayDeque<>());
  }
}
