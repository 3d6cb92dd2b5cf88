package dev.baton.bench;

import java.util.List;

/** What a run did, and whether the promises held. */
public record Report(Traffic traffic, Waits worstWait, long clientErrors, long rebalances) {
  public record Traffic(long sent, long acknowledged, long read) {}

  /** Percentiles over partitions of each partition's longest wait. */
  public record Waits(double p99Ms, double maxMs) {}

  /** One line for each reason why the run fails under these limits; empty if it passes. */
  public List<String> failures(Limits limits) {
    throw new UnsupportedOperationException();
  }

  public String toText(Limits limits) {
    throw new UnsupportedOperationException();
  }

  public String toJson(Limits limits) {
    throw new UnsupportedOperationException();
  }
}
