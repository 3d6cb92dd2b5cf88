package dev.baton.core.state;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Contents;
import dev.baton.core.proto.Crossing;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.ArrayList;
import java.util.List;

/**
 * A partition's account of its changes of cluster. The source deletes its copy at the release, so
 * what it held is written down at the seal, and travels with the partition.
 */
public final class Crossings {
  private static final int MAX_KEPT = 8;

  private final List<Crossing> crossings;

  Crossings(List<Crossing> crossings) {
    this.crossings = new ArrayList<>(crossings);
  }

  public static Contents plus(Contents sum, Chunk chunk) {
    long span = chunk.getEndOffset() - chunk.getFirstOffset();
    return sum.toBuilder()
        .setRecords(sum.getRecords() + (Slots.isCleaned(chunk) ? chunk.getRecords() : span))
        .setBytes(sum.getBytes() + chunk.getBytes())
        .setDigest(sum.getDigest() + chunk.getDigest())
        .build();
  }

  /** Oldest first. */
  public List<Crossing> all() {
    return List.copyOf(crossings);
  }

  /** Where the records end that came from another cluster, or zero. */
  public long sealOffset() {
    return crossings.isEmpty() ? 0 : crossings.getLast().getSealOffset();
  }

  /**
   * A partition that goes back to Kafka leaves Baton only a copy, for which it need not account.
   */
  void clear() {
    crossings.clear();
  }

  void add(Route sealed, Leg next, DataContent data) {
    add(sealed.getLeg().getNumber(), Routes.seats(sealed.getLeg()), Routes.seats(next), data);
  }

  void add(long leg, Seats from, Seats to, DataContent data) {
    Contents contents = Contents.getDefaultInstance();
    for (Chunk chunk : data.chunks()) {
      contents = plus(contents, chunk);
    }
    crossings.replaceAll(earlier -> earlier.toBuilder().clearGroupOffsets().build());
    crossings.add(
        Crossing.newBuilder()
            .setLeg(leg)
            .setFrom(from)
            .setTo(to)
            .setSealOffset(data.endOffset())
            .setSealed(contents)
            .setScheduled(data.schedule().pending())
            .putAllGroupOffsets(data.commits().offsets())
            .build());
    if (crossings.size() > MAX_KEPT) {
      crossings.removeFirst();
    }
  }

  /** Call this before the chunks are dropped. A seal closes its chunk, so none straddles one. */
  void drop(DataContent data, long beforeOffset, boolean lost) {
    Chunk oldest = crossings.isEmpty() ? null : data.firstChunk();
    if (oldest == null || oldest.getFirstOffset() >= crossings.getLast().getSealOffset()) {
      return;
    }
    Crossing latest = crossings.removeLast();
    Contents dropped = lost ? latest.getLost() : latest.getExpired();
    for (Chunk chunk : data.chunks()) {
      if (chunk.getEndOffset() <= Math.min(beforeOffset, latest.getSealOffset())) {
        dropped = plus(dropped, chunk);
      }
    }
    Crossing.Builder changed = latest.toBuilder();
    crossings.add((lost ? changed.setLost(dropped) : changed.setExpired(dropped)).build());
  }

  /**
   * Notes what of the sealed records a write-off has taken, given the chunks on either side of it.
   */
  void lose(List<Chunk> before, List<Chunk> after) {
    if (crossings.isEmpty()) {
      return;
    }
    Crossing latest = crossings.removeLast();
    crossings.add(
        latest.toBuilder().setLost(plusRemoved(latest, latest.getLost(), before, after)).build());
  }

  /** The same for compaction, which merges no chunks across the latest seal. */
  void compact(List<Chunk> before, List<Chunk> after) {
    if (crossings.isEmpty()) {
      return;
    }
    Crossing latest = crossings.removeLast();
    crossings.add(
        latest.toBuilder()
            .setCompacted(plusRemoved(latest, latest.getCompacted(), before, after))
            .build());
  }

  private static Contents plusRemoved(
      Crossing crossing, Contents sum, List<Chunk> before, List<Chunk> after) {
    Contents was = sealedPart(crossing, sum, before);
    Contents left = sealedPart(crossing, Contents.getDefaultInstance(), after);
    return Contents.newBuilder()
        .setRecords(was.getRecords() - left.getRecords())
        .setBytes(was.getBytes() - left.getBytes())
        .setDigest(was.getDigest() - left.getDigest())
        .build();
  }

  private static Contents sealedPart(Crossing crossing, Contents sum, List<Chunk> chunks) {
    for (Chunk chunk : chunks) {
      sum = chunk.getEndOffset() <= crossing.getSealOffset() ? plus(sum, chunk) : sum;
    }
    return sum;
  }

  void loseScheduled(long messages) {
    if (crossings.isEmpty()) {
      return;
    }
    Crossing latest = crossings.removeLast();
    crossings.add(
        latest.toBuilder().setLostScheduled(latest.getLostScheduled() + messages).build());
  }
}
