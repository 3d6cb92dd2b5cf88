package dev.baton.sim.crowd;

import dev.baton.sim.crowd.Trail.Stage;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What clients have seen in some time. Counts are as simulated, and not at full scale. */
@SuppressWarnings("EnumOrdinal") // Arrays, as every message passes here.
public final class Figures {
  private final Map<Integer, Long> acknowledgedBy = new TreeMap<>();
  private final long[] stageMicros = new long[Stage.values().length];
  private long batches;
  private @Nullable Trail worst;
  private long worstWriteMs;
  private String worstStages = "";
  long offered;
  long waiting;
  long retries;
  long closes;
  long fetches;
  long worstDeliveryMs;

  public long offered() {
    return offered;
  }

  public long acknowledged() {
    return acknowledgedBy.values().stream().mapToLong(it -> it).sum();
  }

  public long acknowledgedBy(int node) {
    return acknowledgedBy.getOrDefault(node, 0L);
  }

  public long batches() {
    return batches;
  }

  /** The messages that are unacknowledged at the end. */
  public long waiting() {
    return waiting;
  }

  public long retries() {
    return retries;
  }

  /** Connections that nodes have closed or refused. */
  public long closes() {
    return closes;
  }

  public long fetches() {
    return fetches;
  }

  /** Of the writes that were acknowledged, and of those that still wait. */
  public long worstWriteMs() {
    return worstWriteMs;
  }

  /** Likewise. */
  public long worstDeliveryMs() {
    return worstDeliveryMs;
  }

  /** Where the worst write waited, or -1. */
  public int worstNode() {
    return worst == null ? -1 : worst.node();
  }

  public String worstStages() {
    return worstStages;
  }

  /** The time that the acknowledged batches have spent there, all together. */
  public long microsIn(Stage stage) {
    return stageMicros[stage.ordinal()];
  }

  void acknowledged(Trail trail, int messages) {
    acknowledgedBy.merge(trail.node(), (long) messages, Long::sum);
    batches++;
    for (Stage stage : Stage.values()) {
      stageMicros[stage.ordinal()] += trail.microsIn(stage);
    }
    waited(trail);
  }

  void waited(Trail trail) {
    if (trail.waitMs() > worstWriteMs) {
      worstWriteMs = trail.waitMs();
      worst = trail;
    }
  }

  void close() {
    worstStages = worst == null ? "" : worst.toString();
  }
}
