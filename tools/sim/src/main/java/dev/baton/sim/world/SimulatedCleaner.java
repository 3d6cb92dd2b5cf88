package dev.baton.sim.world;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.port.Cleaner;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.KeyedPayload.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;

/** Compacts {@link KeyedPayload}s for one machine, and can be made to go wrong. */
public final class SimulatedCleaner {
  private int maxKeys = 1_000_000;
  private boolean losesRecord;
  private boolean fails;

  /** Give all machines the same limit. */
  public void limitKeys(int keys) {
    maxKeys = keys;
  }

  /**
   * The next rewrite leaves out a record that it should keep, as after a flipped bit in its map.
   */
  public void loseARecord() {
    losesRecord = true;
  }

  public void failOnce() {
    fails = true;
  }

  public void heal() {
    losesRecord = false;
    fails = false;
  }

  /** For one process. A call takes as long as the drive's background work. */
  Cleaner on(Drive drive, Loop loop) {
    return new Port(task -> drive.workInBackground(() -> loop.run(task)));
  }

  private final class Port implements Cleaner {
    private final Executor later;
    private int openMaps;

    Port(Executor later) {
      this.later = later;
    }

    @Override
    public KeyMap open(Consumer<String> failed) {
      if (++openMaps > 2) {
        throw new Violation("BoundedMemory", "a node has opened a third map of keys");
      }
      return new Latest(this, failed);
    }

    @Override
    public long endOffsetOf(ByteString rewritten) {
      return KeyedPayload.ofCompacted(rewritten).endOffset();
    }
  }

  private final class Latest implements Cleaner.KeyMap {
    private final Map<String, Long> offsets = new HashMap<>();
    private final Port port;
    private final Consumer<String> failed;
    private boolean busy;
    private boolean closed;

    Latest(Port port, Consumer<String> failed) {
      this.port = port;
      this.failed = failed;
    }

    @Override
    public void note(List<Batch> batches, IntConsumer done) {
      work(() -> done.accept((int) batches.stream().takeWhile(this::noteIfItFits).count()));
    }

    @Override
    public void tally(List<Batch> batches, long tombstonesBefore, Consumer<Cleaner.Tally> done) {
      work(() -> done.accept(select(batches, it -> isSpent(it, tombstonesBefore), false).tally()));
    }

    @Override
    public void rewrite(
        List<Batch> batches, long tombstonesBefore, Consumer<Cleaner.Rewritten> done) {
      work(() -> done.accept(select(batches, it -> isSpent(it, tombstonesBefore), true)));
    }

    @Override
    public void slice(List<Batch> batches, long from, long to, Consumer<Cleaner.Rewritten> done) {
      work(
          () -> done.accept(select(batches, it -> it.offset() < from || it.offset() >= to, false)));
    }

    @Override
    public void close() {
      port.openMaps -= closed ? 0 : 1;
      closed = true;
    }

    private void work(Runnable task) {
      if (busy || closed) {
        throw new Violation("NoException", "a map of keys was called while it was busy or closed");
      }
      busy = true;
      port.later.execute(
          () -> {
            busy = false;
            if (closed) {
              return;
            }
            if (fails) {
              fails = false;
              failed.accept("a batch cannot be read");
            } else {
              task.run();
            }
          });
    }

    private boolean noteIfItFits(Batch batch) {
      List<Item> items = KeyedPayload.of(batch).items();
      if (!offsets.isEmpty() && offsets.size() + items.size() > maxKeys) {
        return false;
      }
      items.stream()
          .filter(item -> !item.key().isEmpty())
          .forEach(item -> offsets.put(item.key(), item.offset()));
      return true;
    }

    private boolean isSpent(Item item, long tombstonesBefore) {
      return offsets.getOrDefault(item.key(), -1L) > item.offset()
          || (item.isTombstone() && item.offset() < tombstonesBefore);
    }

    private Cleaner.Rewritten select(List<Batch> batches, Predicate<Item> drops, boolean mayErr) {
      var left = new ArrayList<Batch>();
      Cleaner.Tally sum = Cleaner.Tally.NONE;
      for (Batch batch : batches) {
        KeyedPayload kept = KeyedPayload.of(batch);
        for (Item item : kept.items()) {
          boolean goes = drops.test(item);
          if (!goes && mayErr && losesRecord) {
            losesRecord = false;
            goes = true;
          }
          sum =
              sum.plus(
                  goes ? new Cleaner.Tally(0, 1, 0, Long.MAX_VALUE) : ofKept(item, kept, batch));
          kept = goes ? kept.without(item) : kept;
        }
        if (kept.left().signum() > 0) {
          ByteString payload = kept.compacted();
          left.add(
              batch.toBuilder()
                  .setCount((int) (kept.endOffset() - batch.getBaseOffset()))
                  .setPayload(payload)
                  .setChecksum(Digests.checksum(payload))
                  .build());
        }
      }
      return new Cleaner.Rewritten(left, sum);
    }

    private static Cleaner.Tally ofKept(Item item, KeyedPayload payload, Batch batch) {
      long fingerprint =
          Digests.of(item.offset(), 1, 0, batch.getMaxTimestamp(), payload.sent().hashCode());
      return new Cleaner.Tally(
          1, 0, fingerprint, item.isTombstone() ? item.offset() : Long.MAX_VALUE);
    }
  }
}
