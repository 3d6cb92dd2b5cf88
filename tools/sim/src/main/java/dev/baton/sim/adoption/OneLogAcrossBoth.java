package dev.baton.sim.adoption;

import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Upstream;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The promises of one partition's adoption. Baton's clients see one log, with every acknowledged
 * batch once, at its offset and in its writer's order. Kafka has the same log, unless a write has
 * reached it after the cut, and then the route says so.
 */
final class OneLogAcrossBoth {
  private final NavigableMap<Long, Tag> byOffset = new TreeMap<>();
  private final Map<Tag, Long> offsets = new HashMap<>();
  private final Set<Tag> acknowledged = new LinkedHashSet<>();
  private final Set<Tag> refused = new HashSet<>();
  private final Map<Integer, Tag> lastAcknowledged = new HashMap<>();
  private final Set<Integer> idempotent = new HashSet<>();
  private long readFrom;

  void isIdempotent(int writer) {
    idempotent.add(writer);
  }

  /** The offset is negative if it was not told. */
  void acknowledged(Tag tag, long offset) {
    acknowledged.add(tag);
    if (offset >= 0) {
      shown(tag, offset);
    }
  }

  int acknowledgements() {
    return acknowledged.size();
  }

  /** Its only attempt was said to have had no effect, or it was refused for good. */
  void refused(Tag tag) {
    refused.add(tag);
  }

  /** A stored batch also spans the unused offsets before it. */
  void shown(Batch batch) {
    long offset = batch.getBaseOffset() + batch.getCount();
    for (Tag tag : Tag.allOf(batch.getPayload()).reversed()) {
      offset -= tag.count();
      shown(tag, offset);
    }
  }

  private void shown(Tag tag, long offset) {
    Tag there = byOffset.computeIfAbsent(offset, _ -> tag);
    long first = offsets.computeIfAbsent(tag, _ -> offset);
    require(there.equals(tag), () -> "offset %d has %s and %s".formatted(offset, there, tag));
    require(first == offset, () -> "%s is at offsets %d and %d".formatted(tag, first, offset));
  }

  /** With all writers done, and all of Baton's log read from its start. */
  void checkBaton(List<Batch> batches, long startOffset) {
    readFrom = startOffset;
    var stored = new HashSet<Tag>();
    lastAcknowledged.clear();
    batches.forEach(this::shown);
    for (Tag tag : batches.stream().flatMap(it -> Tag.allOf(it.getPayload()).stream()).toList()) {
      require(!refused.contains(tag), () -> tag + " was refused, and is stored");
      stored.add(tag);
      if (acknowledged.contains(tag) || idempotent.contains(tag.writer())) {
        Tag before = lastAcknowledged.put(tag.writer(), tag);
        require(before == null || before.number() < tag.number(), () -> tag + " follows " + before);
      }
    }
    for (Tag tag : acknowledged) {
      boolean hasExpired = offsets.getOrDefault(tag, Long.MAX_VALUE) < startOffset;
      require(stored.contains(tag) || hasExpired, () -> tag + " was acknowledged, and is lost");
    }
  }

  /** Why Kafka's log is not yet what the route says, or null. */
  @Nullable String whyKafkaDiffers(
      List<KafkaLog.Stamped> kafka, Upstream upstream, long batonEnd, boolean logsForwards) {
    List<KafkaLog.Stamped> strays =
        kafka.stream()
            .filter(it -> upstream.getPhase() == Upstream.Phase.ADOPTED)
            .filter(it -> it.offset() >= upstream.getAdoptedOffset())
            .filter(it -> it.origin() != KafkaLog.Origin.WRITTEN_BACK)
            .toList();
    require(
        !logsForwards || strays.stream().allMatch(it -> it.origin() == KafkaLog.Origin.DIRECT),
        () -> "a forwarded batch has reached Kafka after the cut: " + strays);
    boolean hasDirect = strays.stream().anyMatch(it -> it.origin() == KafkaLog.Origin.DIRECT);
    require(
        !upstream.getDiverged() || !strays.isEmpty(),
        () -> "no write came after the cut, and yet: " + upstream.getFault());
    boolean looksDirect = hasDirect || strays.stream().anyMatch(it -> it.isLateFor(upstream));
    require(!upstream.getLacksDirectWrites() || looksDirect, upstream::getFault);
    if (hasDirect && !upstream.getLacksDirectWrites()) {
      return "a direct write after the cut has not been noticed";
    }
    long sameTo = upstream.getDiverged() ? strays.getFirst().offset() : Long.MAX_VALUE;
    long kafkaEnd = 0;
    for (KafkaLog.Stamped batch : kafka) {
      long offset = batch.offset();
      for (Tag tag : Tag.allOf(batch.payload())) {
        Tag own = byOffset.get(offset);
        if (offset < sameTo && own != null && !own.equals(tag)) {
          return "offset %d has %s in Baton, and %s in Kafka".formatted(offset, own, tag);
        }
        offset += tag.count();
      }
      boolean isLeftOut = !byOffset.containsKey(batch.offset()) && batch.offset() >= readFrom;
      if (!isLeftOut) {
        kafkaEnd = batch.end();
      } else if (batch.offset() < sameTo && !isSurplus(batch, upstream)) {
        return "Baton lacks %s of offset %d".formatted(batch.tag(), batch.offset());
      }
    }
    return upstream.getDiverged() || upstream.getWish().getReleased() || kafkaEnd == batonEnd
        ? null
        : "Baton ends at %d, and Kafka at %d".formatted(batonEnd, kafkaEnd);
  }

  /** After a return Kafka can have a forwarded batch twice, or one that was given up. */
  private boolean isSurplus(KafkaLog.Stamped batch, Upstream upstream) {
    return batch.isLateFor(upstream)
        || (batch.origin() == KafkaLog.Origin.FORWARDED
            && batch.returns() > 0
            && offsets.containsKey(batch.tag()));
  }

  private void require(boolean holds, Supplier<String> detail) {
    Violation.unless(holds, this, detail);
  }
}
