package dev.baton.control.trial;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.TrialResult;
import dev.baton.core.state.History;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Watches this node's live writes and reads for a while, and samples how its history compresses.
 */
final class LoadTrial {
  private static final int SAMPLES = 8;
  private static final int SAMPLE_BYTES = 128 << 10;

  /** A sample has a whole batch. Leaving out the large ones would hide how they compress. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private record Led(History records, long appendedBytes, boolean moves) {}

  private final Host host;
  private final List<Led> led = new ArrayList<>();
  private final TrialResult.Builder result = TrialResult.newBuilder();

  LoadTrial(Host host) {
    this.host = host;
  }

  void run(
      Replicas replicas, Predicate<Replica> moves, long ms, Consumer<TrialResult.Builder> done) {
    long beganAtMs = host.scheduler().nowMs();
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> {
          if (replica.id().isData() && replica.leadership() != null) {
            History records = replica.state().data().records();
            led.add(new Led(records, records.appendedBytes(), moves.test(replica)));
          }
        },
        () ->
            fetchedBytes(
                before -> {
                  sample();
                  host.scheduler().after(ms, () -> end(beganAtMs, before, done));
                }));
  }

  private void end(long beganAtMs, long fetchedBefore, Consumer<TrialResult.Builder> done) {
    long written = 0;
    long moving = 0;
    for (Led each : led) {
      long bytes = Math.max(0, each.records().appendedBytes() - each.appendedBytes());
      written += bytes;
      moving += each.moves() ? bytes : 0;
    }
    long ms = host.scheduler().nowMs() - beganAtMs;
    result.setWriteRate(written * 1000 / ms).setMovingWriteRate(moving * 1000 / ms);
    fetchedBytes(now -> done.accept(result.setReadRate((now - fetchedBefore) * 1000 / ms)));
  }

  private void fetchedBytes(LongConsumer done) {
    var stats = NodeStats.newBuilder();
    host.observer().addStats(stats, () -> done.accept(stats.getFetchedBytes()));
  }

  /** At even steps through all the bytes, so that the largest partitions count most. */
  private void sample() {
    List<History> moving = led.stream().filter(Led::moves).map(Led::records).toList();
    double step = moving.stream().mapToLong(History::bytes).sum() / (double) SAMPLES;
    double next = step / 2;
    for (History history : moving) {
      for (; next < history.bytes(); next += step) {
        long span = history.endOffset() - history.retainedFrom();
        sample(history, history.retainedFrom() + (long) (span * next / history.bytes()));
      }
      next -= history.bytes();
    }
  }

  private void sample(History history, long offset) {
    var answer =
        PackedBatches.in(
            ByteBuffer.allocate(PackedBatches.roomFor(SAMPLE_BYTES)),
            bytes -> bytes <= MAX_BATCH_BYTES);
    answer.setTakesBlocks(true);
    answer.setWantsCompression(true);
    host.store()
        .read(
            history.key(),
            history.skipGaps(offset),
            SAMPLE_BYTES,
            answer,
            () ->
                result
                    .setSampledBytes(result.getSampledBytes() + answer.payloadBytes())
                    .setCompressedBytes(result.getCompressedBytes() + answer.bytes().remaining()));
  }
}
