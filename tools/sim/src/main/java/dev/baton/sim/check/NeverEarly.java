package dev.baton.sim.check;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A scheduled message appears only through a Deliver, which its leader made when its own wall clock
 * had reached the time that the client asked for.
 */
final class NeverEarly implements Witness {
  private record Term(PartitionId partition, long leg, long term) {}

  private record Firing(Member leader, PartitionId partition, long wallClockMs) {}

  private final Map<Term, Member> leaders = new HashMap<>();
  private final Set<Firing> firings = new HashSet<>();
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
    leaders.put(new Term(partition, leg, term), leader);
  }

  @Override
  public void firing(Member leader, PartitionId partition, long wallClockMs) {
    firings.add(new Firing(leader, partition, wallClockMs));
  }

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (!entry.hasDeliver()) {
      return;
    }
    long atMs = entry.getDeliver().getAppendTimeMs();
    Member leader = leaders.get(new Term(partition, entry.getLeg(), entry.getTerm()));
    Violation.unless(
        leader != null && firings.contains(new Firing(leader, partition, atMs)),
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
}
