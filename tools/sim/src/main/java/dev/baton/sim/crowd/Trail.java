package dev.baton.sim.crowd;

import dev.baton.sim.world.Timeline;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Locale;
import java.util.stream.Collectors;

/** Where a batch has spent its time. */
@SuppressWarnings("EnumOrdinal") // Arrays, as every message passes here.
public final class Trail {
  /** Where a batch can be. */
  public enum Stage {
    QUEUED("behind earlier batches"),
    WINDOW("window full"),
    CONNECT("connecting"),
    METADATA("no leader known"),
    /** Backing off, or behind an earlier retry, as those go one at a time. */
    BACKOFF("waiting to retry"),
    NETWORK("network"),
    /** In the socket, in the port's queues, or waiting for the protocol loop. */
    PORT("not admitted"),
    COMMIT("committing"),
    /** Behind earlier answers, or on its way back. */
    ANSWER("answer");

    private final String label;

    Stage(String label) {
      this.label = label;
    }

    @Override
    public String toString() {
      return label;
    }
  }

  private static final Stage[] STAGES = Stage.values();
  private static final int STAGES_SHOWN = 4;

  private final Timeline timeline;
  private final long startMicros;
  private final long[] micros = new long[STAGES.length];
  private Stage stage = Stage.QUEUED;
  private long sinceMicros;
  private boolean ended;
  int node = -1;
  int attempts;

  Trail(Timeline timeline) {
    this.timeline = timeline;
    startMicros = timeline.nowMicros();
    sinceMicros = startMicros;
  }

  /** The one that it was last sent to or waits for, or -1. */
  public int node() {
    return node;
  }

  public long waitMs() {
    return (nowMicros() - startMicros) / 1_000;
  }

  public long microsIn(Stage some) {
    return micros[some.ordinal()] + (some == stage ? nowMicros() - sinceMicros : 0);
  }

  void enter(Stage next) {
    if (!ended) {
      micros[stage.ordinal()] = microsIn(stage);
      stage = next;
      sinceMicros = timeline.nowMicros();
    }
  }

  /** News of an attempt that has been given up changes nothing. */
  void enter(Stage next, int attempt) {
    if (attempt == attempts && stage.compareTo(Stage.NETWORK) >= 0) {
      enter(next);
    }
  }

  void end() {
    enter(stage);
    ended = true;
  }

  private long nowMicros() {
    return ended ? sinceMicros : timeline.nowMicros();
  }

  @Override
  public String toString() {
    String stages =
        Arrays.stream(STAGES)
            .filter(it -> microsIn(it) >= 50_000)
            .sorted(Comparator.comparingLong(this::microsIn).reversed())
            .limit(STAGES_SHOWN)
            .map(it -> String.format(Locale.ROOT, "%s %.1f s", it, microsIn(it) / 1e6))
            .collect(Collectors.joining(", "));
    return stages + (attempts > 1 ? ", in " + attempts + " attempts" : "");
  }
}
