package dev.baton.sim.check;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Losses;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * No offset is acknowledged twice, and every acknowledged batch can be read at its offset, unless
 * {@code recover} or {@code abandon} has listed that offset. Partitions go by the names in the
 * lists.
 */
public final class LossesAreListed {
  private static final Pattern TAIL = Pattern.compile("at offset (\\d+), .* next offset (\\d+)");
  private static final Pattern EMPTY = Pattern.compile("starts empty at offset (\\d+)");
  private static final Pattern RANGE = Pattern.compile("(\\d+) to (\\d+)");

  private record Listed(String partition, long from, long to) {}

  private final Map<String, Map<Long, ByteString>> acknowledged = new HashMap<>();
  private final List<Listed> listed = new ArrayList<>();
  private int unanswered;

  public void acknowledged(String partition, long offset, ByteString payload) {
    ByteString earlier = of(partition).putIfAbsent(offset, payload);
    Violation.unless(
        earlier == null, this, () -> "%s gave out offset %d twice".formatted(partition, offset));
  }

  public void roundBegan() {
    unanswered++;
  }

  public void roundFailed() {
    unanswered--;
  }

  public void roundEnded(RecoveryPlan plan) {
    unanswered--;
    listed(plan.partitions());
  }

  public void listed(List<RecoveryPlan.Partition> partitions) {
    partitions.forEach(
        it -> listed.add(new Listed(it.partition(), it.atRiskFrom(), it.resumesAt())));
  }

  public void roundEnded(Losses losses) {
    unanswered--;
    for (Losses.Loss loss : losses.partitions()) {
      TAIL.matcher(loss.detail()).results().forEach(it -> add(loss, it.group(1), it.group(2), 0));
      EMPTY.matcher(loss.detail()).results().forEach(it -> add(loss, "0", it.group(1), 0));
      RANGE.matcher(loss.detail()).results().forEach(it -> add(loss, it.group(1), it.group(2), 1));
    }
  }

  /** A node that stops in mid-round takes its list with it. */
  public boolean hasEveryList() {
    return unanswered == 0;
  }

  /** Given all that the partition now has. */
  public void demand(String partition, List<Batch> batches) {
    var read = new HashMap<Long, ByteString>();
    batches.forEach(it -> read.put(it.getBaseOffset(), it.getPayload()));
    of(partition)
        .forEach(
            (offset, payload) ->
                Violation.unless(
                    payload.equals(read.get(offset)) || isListed(partition, offset),
                    this,
                    () -> "%s lost offset %d, and no list says so".formatted(partition, offset)));
  }

  private boolean isListed(String partition, long offset) {
    return listed.stream()
        .anyMatch(
            it -> it.partition().equals(partition) && it.from() <= offset && offset < it.to());
  }

  private void add(Losses.Loss loss, String from, String to, int beyond) {
    listed.add(new Listed(loss.partition(), Long.parseLong(from), Long.parseLong(to) + beyond));
  }

  private Map<Long, ByteString> of(String partition) {
    return acknowledged.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
