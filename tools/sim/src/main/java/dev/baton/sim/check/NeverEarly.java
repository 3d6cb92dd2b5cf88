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
 * had reached the time that the client asked for.
 */
final class NeverEarly implements Witness {
  private record Term(PartitionId partition, long leg, long term) {}

  private record Seat(Member member, PartitionId partition) {}

  private record Slot(Term term, long index) {}

  /** A leader dates records by its own clock, unless the other members' are this far ahead. */
  private static final long LEAST_CORRECTION_MS = 120_000;

  private final Map<Seat, Term> terms = new HashMap<>();

  /** A leader makes one Deliver at a time, so they apply in the order of these times. */
  private final Map<Term, Deque<Long>> firings = new HashMap<>();

  private final Map<Slot, Long> madeAtMs = new HashMap<>();
  private final Map<ByteString, Timed> scheduled = new HashMap<>();
  private final Set<ByteString> fired = new HashSet<>();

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
  public void firing(Member leader, PartitionId partition, long wallClockMs) {
    firingsIn(Objects.requireNonNull(terms.get(new Seat(leader, partition)))).add(wallClockMs);
  }

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (!entry.hasDeliver()) {
      return;
    }
    var term = new Term(partition, entry.getLeg(), entry.getTerm());
    Long atMs = madeAtMs.computeIfAbsent(new Slot(term, index), _ -> firingsIn(term).poll());
    long datedMs = entry.getDeliver().getAppendTimeMs();
    Violation.unless(
        atMs != null && (datedMs == atMs || datedMs > atMs + LEAST_CORRECTION_MS),
        this,
        () -> "%s index %d has a time that its leader's clock did not".formatted(partition, index));
    for (Deliver.Message message : entry.getDeliver().getMessagesList()) {
      ByteString payload = Garbling.original(message.getBatch());
      Timed timed = scheduled.get(payload);
      Violation.unless(
          timed != null && timed.dueMs() <= atMs,
          this,
          () -> "%s delivered %s at %d".formatted(partition, timed, atMs));
      fired.add(payload);
    }
  }

  private Deque<Long> firingsIn(Term term) {
    return firings.computeIfAbsent(term, _ -> new ArrayDeque<>());
  }
}
