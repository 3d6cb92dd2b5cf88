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

  /** Its only attempt was said to have had no effect, or it was refused for good. */
  void refused(Tag tag) {
    refused.add(tag);
  }

  void shown(Tag tag, long offset) {
    Tag there = byOffset.computeIfAbsent(offset, _ -> tag);
    long first = offsets.computeIfAbsent(tag, _ -> offset);
    require(there.equals(tag), () -> "offset %d has %s and %s".formatted(offset, there, tag));
    require(first == offset, () -> "%s is at offsets %d and %d".formatted(tag, first, offset));
  }

  /** With all writers done, and all of Baton's log read from its start. */
  void checkBaton(List<Batch> batches, long startOffset) {
    long next = startOffset;
    var stored = new HashSet<Tag>();
    lastAcknowledged.clear();
    for (Batch batch : batches) {
      Tag tag = Tag.of(batch.getPayload());
      long expected = next;
      require(batch.getBaseOffset() == expected, () -> "offset " + expected + " is missing");
      require(!refused.contains(tag), () -> tag + " was refused, and is stored");
      shown(tag, batch.getBaseOffset());
      stored.add(tag);
      next += batch.getCount();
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
  @Nullable String whyKafkaDiffers(List<KafkaLog.Stamped> kafka, Upstream upstream, long batonEnd) {
    List<KafkaLog.Stamped> strays =
        kafka.stream()
            .filter(it -> upstream.getPhase() == Upstream.Phase.ADOPTED)
            .filter(it -> it.offset() >= upstream.getAdoptedOffset())
            .filter(it -> it.origin() != KafkaLog.Origin.WRITTEN_BACK)
            .toList();
    boolean hasDirect = strays.stream().anyMatch(it -> it.origin() == KafkaLog.Origin.DIRECT);
    require(
        !upstream.getDiverged() || !strays.isEmpty(),
        () -> "no write came after the cut, and yet: " + upstream.getFault());
    require(!upstream.getLacksDirectWrites() || hasDirect, upstream::getFault);
    if (hasDirect && !upstream.getLacksDirectWrites()) {
      return "a direct write after the cut has not been noticed";
    }
    long sameTo = upstream.getDiverged() ? strays.getFirst().offset() : Long.MAX_VALUE;
    for (KafkaLog.Stamped batch : kafka) {
      Tag own = byOffset.get(batch.offset());
      if (batch.offset() < sameTo && own != null && !own.equals(batch.tag())) {
        return "offset %d has %s in Baton, and %s in Kafka"
            .formatted(batch.offset(), own, batch.tag());
      }
    }
    long kafkaEnd = kafka.isEmpty() ? 0 : kafka.getLast().end();
    return upstream.getDiverged() || kafkaEnd == batonEnd
        ? null
        : "Baton ends at %d, and Kafka at %d".formatted(batonEnd, kafkaEnd);
  }

  private void require(boolean holds, Supplier<String> detail) {
    Violation.unless(holds, this, detail);
  }
}
