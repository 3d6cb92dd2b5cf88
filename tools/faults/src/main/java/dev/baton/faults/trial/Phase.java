package dev.baton.faults.trial;

import dev.baton.core.api.PartitionStatus;
import java.util.Locale;

/** A phase of a handoff, with the pace of a move that keeps partitions in it. */
public enum Phase {
  PLANNED(10, 0),
  SHADOWING(20, 0),
  SEALED(20, 0),
  DRAINING(40, 32 << 10),
  RELEASED(20, 0);

  final int handoffsPerSecond;
  final long copyBytesPerSecond;

  Phase(int handoffsPerSecond, long copyBytesPerSecond) {
    this.handoffsPerSecond = handoffsPerSecond;
    this.copyBytesPerSecond = copyBytesPerSecond;
  }

  /** Whether it lasts only milliseconds, at any pace. */
  boolean isFleeting() {
    return this == SHADOWING || this == SEALED;
  }

  boolean holds(PartitionStatus partition) {
    return partition.phase().equals(toString());
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
