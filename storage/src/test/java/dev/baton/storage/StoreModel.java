package dev.baton.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.storage.run.BlockPart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Drives one partition of a store at random, and checks each answer against a map.
 *
 * <p>Batches have fixed boundaries, but each one added has a fresh payload. So an old copy that
 * hides a newer one is caught.
 */
final class StoreModel {
  private static final int BATCHES = 250;

  private record OpenDigest(long from, long to, List<Long> rightAnswers) {}

  private final SimulatedNode node;
  private final SplittableRandom random;
  private final PartitionId partition;
  private final long[] boundaries = new long[BATCHES + 1];
  private final NavigableMap<Long, Batch> held = new TreeMap<>();
  private final Map<Long, Batch> flushed = new HashMap<>();
  private final Map<Long, List<Batch>> everAdded = new HashMap<>();
  private final List<OpenDigest> openDigests = new ArrayList<>();
  private final Set<Batch> erased = Collections.newSetFromMap(new IdentityHashMap<>());
  private BatchSink.Appender appender;
  private final boolean journals;
  private int liveEnd;
  private int removals;
  int unanswered;

  /**
   * @param journals whether most batches go through the journal first, as the fold's do
   */
  StoreModel(SimulatedNode node, PartitionId partition, boolean journals) {
    this.journals = journals;
    this.node = node;
    this.partition = partition;
    random = node.random;
    appender = node.store().appender(partition);
    for (int i = 1; i <= BATCHES; i++) {
      boundaries[i] = boundaries[i - 1] + 1 + random.nextInt(4);
    }
    liveEnd = random.nextInt(BATCHES / 2);
  }

  void step() {
    int choice = random.nextInt(100);
    if (choice < 30) {
      add(liveEnd++ % BATCHES, 1);
    } else if (choice < 42) {
      add(random.nextInt(BATCHES), random.nextInt(30));
    } else if (choice < 48) {
      int from = random.nextInt(BATCHES);
      remove(boundaries[from], boundaries[Math.min(BATCHES, from + random.nextInt(20))]);
    } else if (choice < 50) {
      remove(0, random.nextInt(4) == 0 ? Long.MAX_VALUE : boundaries[random.nextInt(BATCHES)]);
    } else if (choice < 51) {
      erase(boundaries[random.nextInt(BATCHES)]);
    } else if (choice < 62) {
      flush();
    } else if (choice < 68) {
      copyBack(boundaries[random.nextInt(BATCHES)]);
    } else if (choice < 85) {
      read(anyOffset(), random.nextInt(3000));
    } else if (choice < 92) {
      skipOlder(anyOffset(), anyOffset());
    } else {
      digest(boundaries[random.nextInt(BATCHES)], boundaries[random.nextInt(BATCHES + 1)]);
    }
    noteDigests();
    long offset = anyOffset();
    assertThat(node.store().firstMissing(partition, offset)).isEqualTo(firstMissing(offset));
  }

  /** Forgets what the store has dropped, which it may do only when it says so. */
  void damaged() {
    removals++;
    held.keySet().removeIf(offset -> node.store().firstMissing(partition, offset) == offset);
    flushed.keySet().retainAll(held.keySet());
    noteDigests();
  }

  /**
   * Learns what a restarted store holds. All of it was added and not erased, and nothing flushed is
   * lost.
   */
  void restarted(boolean diskIsIntact) {
    if (diskIsIntact) {
      everAdded.values().forEach(batches -> batches.removeIf(erased::contains));
    }
    appender = node.store().appender(partition);
    unanswered = 0;
    openDigests.clear();
    held.clear();
    for (int i = 0; i < BATCHES; i++) {
      long offset = boundaries[i];
      if (!held.containsKey(offset)) {
        node.store().read(partition, offset, 2000, this::found);
        node.settle();
      }
    }
    if (diskIsIntact) {
      flushed.forEach((offset, batch) -> assertThat(held.get(offset)).isEqualTo(batch));
    }
  }

  private void found(List<Batch> batches) {
    for (Batch batch : batches) {
      assertThat(everAdded.get(batch.getBaseOffset())).contains(batch);
      held.put(batch.getBaseOffset(), batch);
    }
  }

  private void add(int first, int count) {
    var together = random.nextInt(journals ? 8 : 2) == 0 ? new ArrayList<Batch>() : null;
    for (int i = first; i < Math.min(BATCHES, first + count); i++) {
      long offset = boundaries[i];
      int bytes = random.nextInt(i % 25 == 0 ? 3000 : 150);
      var payload =
          journals && random.nextInt(8) > 0
              ? Samples.noise(random.nextLong(), bytes)
              : Samples.payload(random.nextLong(), bytes);
      Batch batch =
          Samples.batch(
                  offset,
                  (int) (boundaries[i + 1] - offset),
                  offset + random.nextInt(-20, 20),
                  payload)
              .toBuilder()
              .setChecksum(Digests.checksum(payload))
              .build();
      if (together != null) {
        together.add(batch);
      } else if (journals && random.nextInt(8) > 0) {
        Samples.fold(appender, batch, Samples.journal(node.journal(), batch));
      } else if (random.nextBoolean()) {
        node.store().add(partition, batch);
      } else {
        Samples.append(appender, batch);
      }
      if (held.putIfAbsent(offset, batch) == null) {
        everAdded.computeIfAbsent(offset, _ -> new ArrayList<>()).add(batch);
      }
    }
    if (together != null) {
      node.store().addAll(PackedBatches.of(together).batches(partition, 0, Long.MAX_VALUE));
    }
  }

  private void remove(long from, long to) {
    node.store().remove(partition, from, to);
    forget(from, to);
  }

  private void forget(long from, long to) {
    removals++;
    held.subMap(from, to).clear();
    flushed.keySet().retainAll(held.keySet());
  }

  private void erase(long from) {
    List<Batch> voided =
        everAdded.values().stream()
            .flatMap(List::stream)
            .filter(batch -> batch.getBaseOffset() >= from)
            .toList();
    node.store().erase(partition, from);
    forget(from, Long.MAX_VALUE);
    node.store().flush(() -> erased.addAll(voided));
  }

  private void flush() {
    List<Batch> covered = List.copyOf(held.values());
    unanswered++;
    Runnable done =
        () -> {
          unanswered--;
          covered.stream()
              .filter(this::isLatest)
              .forEach(batch -> flushed.put(batch.getBaseOffset(), batch));
        };
    if (random.nextBoolean()) {
      node.store().flush(done);
    } else {
      node.store().flush(List.of(partition), done);
    }
  }

  /** Tells a batch from an equal one that was added again after the flush was asked for. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isLatest(Batch batch) {
    return held.get(batch.getBaseOffset()) == batch;
  }

  private void read(long offset, int maxBytes) {
    unanswered++;
    Consumer<List<Batch>> check =
        batches -> {
          unanswered--;
          assertThat(batches.isEmpty()).isEqualTo(firstMissing(offset) == offset);
          long next = offset;
          for (Batch batch : batches) {
            assertThat(firstMissing(next)).isGreaterThan(next);
            assertThat(batch).isEqualTo(held.floorEntry(next).getValue());
            next = batch.getBaseOffset() + batch.getCount();
          }
          if (batches.size() > 1) {
            assertThat(batches.stream().mapToInt(it -> it.getPayload().size()).sum())
                .isLessThanOrEqualTo(maxBytes);
          }
        };
    if (random.nextBoolean()) {
      node.store().read(partition, offset, maxBytes, check);
    } else {
      var packed = PackedBatches.in(ByteBuffer.allocate(PackedBatches.roomFor(maxBytes)));
      node.store().read(partition, offset, maxBytes, packed, () -> check.accept(unpack(packed)));
    }
  }

  /** Reads blocks as another store would, removes some of their batches, and adds them again. */
  private void copyBack(long offset) {
    var packed = PackedBatches.in(ByteBuffer.allocate(PackedBatches.roomFor(3000)));
    packed.setTakesBlocks(true);
    node.store()
        .read(
            partition,
            offset,
            3000,
            packed,
            () -> {
              List<Batch> batches = unpack(packed);
              assertThat(batches.isEmpty()).isEqualTo(firstMissing(offset) == offset);
              assertThat(batches)
                  .isEqualTo(held.tailMap(offset).values().stream().limit(batches.size()).toList());
              if (batches.isEmpty() || !node.store().takesBlocks()) {
                return;
              }
              int first = random.nextInt(1 + batches.size() / 4);
              long from = batches.get(first).getBaseOffset();
              long to = batches.get(random.nextInt(first, batches.size())).getBaseOffset();
              remove(offset, to);
              noteDigests();
              node.store()
                  .addCopied(partition, packed, from, random.nextBoolean() ? to : Long.MAX_VALUE);
              for (Batch batch : batches.subList(first, batches.size())) {
                if (held.putIfAbsent(batch.getBaseOffset(), batch) == null) {
                  everAdded
                      .computeIfAbsent(batch.getBaseOffset(), _ -> new ArrayList<>())
                      .add(batch);
                }
              }
              noteDigests();
            });
  }

  private List<Batch> unpack(PackedBatches packed) {
    var batches = new ArrayList<Batch>();
    Consumer<BatchCursor> copy =
        at -> {
          for (; at.hasBatch(); at.next()) {
            batches.add(at.copy(new byte[at.payloadBytes()]));
          }
        };
    if (packed.holdsBlocks()) {
      BlockPart.allIn(packed, partition, 0, Long.MAX_VALUE)
          .forEach(it -> copy.accept(it.batches()));
    } else {
      copy.accept(packed.batches(partition, 0, Long.MAX_VALUE));
    }
    return batches;
  }

  private void skipOlder(long offset, long timestamp) {
    int removalsBefore = removals;
    unanswered++;
    node.store()
        .skipOlder(
            partition,
            offset,
            timestamp,
            reached -> {
              unanswered--;
              if (removals == removalsBefore) {
                assertThat(reached).isBetween(offset, firstMissing(offset));
                if (reached > offset) {
                  assertThat(held.subMap(held.floorKey(offset), reached).values())
                      .allMatch(batch -> batch.getMaxTimestamp() < timestamp);
                }
              }
            });
  }

  /** The answer must be right for some moment between the question and the answer. */
  private void digest(long from, long to) {
    var question = new OpenDigest(from, Math.max(from, to), new ArrayList<>());
    openDigests.add(question);
    noteDigests();
    unanswered++;
    node.store()
        .digest(
            partition,
            from,
            to,
            digest -> {
              unanswered--;
              openDigests.remove(question);
              assertThat(digest).isIn(question.rightAnswers());
            });
  }

  private void noteDigests() {
    for (OpenDigest open : openDigests) {
      open.rightAnswers().add(Samples.digest(held.subMap(open.from(), open.to()).values()));
    }
  }

  private long firstMissing(long from) {
    long offset = from;
    for (var at = held.floorEntry(offset); at != null; at = held.floorEntry(offset)) {
      long end = at.getKey() + at.getValue().getCount();
      if (end <= offset) {
        break;
      }
      offset = end;
    }
    return offset;
  }

  private long anyOffset() {
    return random.nextLong(boundaries[BATCHES] + 5);
  }
}
