package dev.baton.sim.check;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A group's offset on a partition behaves as one register, so no commit is lost or rewound.
 *
 * <p>No offset is committed twice, which makes the test exact and cheap (Gibbons and Korach). Take
 * a commit together with the reads that returned it. It was current no later than the first of them
 * finished, and was still current when the last of them started. The history is linearizable unless
 * two commits each had to come before the other.
 */
public final class CommitsAreLinearizable {
  /** What a read gives before any commit. */
  public static final long NONE = -1;

  /** One group's offset on one partition. */
  public record Register(String group, PartitionId partition) {}

  private static final class Reign {
    long firstFinish = Long.MAX_VALUE;
    long lastStart;
  }

  private final Map<Register, Map<Long, Reign>> registers = new HashMap<>();
  private long moment;

  /** Marks the start of a read. */
  public long now() {
    return ++moment;
  }

  /** A commit that is never acknowledged may take effect at any later time, or not at all. */
  public void committing(Register register, long offset) {
    var reign = new Reign();
    reign.lastStart = now();
    reigns(register).put(offset, reign);
  }

  public void acknowledged(Register register, long offset) {
    read(register, 0, offset);
  }

  /** Whether a higher offset has been sent, so that this one might be a replay. */
  public boolean isOvertaken(Register register, long offset) {
    return reigns(register).keySet().stream().anyMatch(rival -> rival > offset);
  }

  public void read(Register register, long startedAt, long offset) {
    Map<Long, Reign> reigns = reigns(register);
    Reign reign = reigns.get(offset);
    if (reign == null) {
      throw new Violation("CommitsAreLinearizable", register + " never had offset " + offset);
    }
    reign.firstFinish = Math.min(reign.firstFinish, now());
    reign.lastStart = Math.max(reign.lastStart, startedAt);
    reigns.forEach(
        (rivalOffset, rival) ->
            Violation.unless(
                rivalOffset == offset
                    || rival.firstFinish > reign.lastStart
                    || reign.firstFinish > rival.lastStart,
                this,
                () -> "%s went back to %d from %d".formatted(register, offset, rivalOffset)));
  }

  private Map<Long, Reign> reigns(Register register) {
    return registers.computeIfAbsent(
        register,
        _ -> {
          var empty = new Reign();
          empty.firstFinish = 0;
          return new LinkedHashMap<>(Map.of(NONE, empty));
        });
  }
}
