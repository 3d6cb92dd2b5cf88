package dev.baton.core.history;

import dev.baton.core.leg.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Has the journal and the store's layout read back and repaired, once for each inspection, though
 * that asks for every partition.
 */
final class DiskChecks {
  private static final int INSPECTIONS_KEPT = 64;
  private static final long POLL_MS = 1_000;

  /** Earlier builds do not name their inspections, so all that they ask in this time is one. */
  private static final long UNNAMED_MS = 10_000;

  private final Host host;
  private final SequencedMap<Long, Check> checks = new LinkedHashMap<>();

  DiskChecks(Host host) {
    this.host = host;
  }

  /** Says whether all is sound now. It does not wait for a repair that lacks room. */
  void run(long inspection, Consumer<Boolean> done) {
    long id = inspection != 0 ? inspection : host.scheduler().nowMs() / UNNAMED_MS;
    Check check = checks.get(id);
    if (check == null) {
      check = new Check();
      checks.put(id, check);
      check.start();
    }
    if (checks.size() > INSPECTIONS_KEPT) {
      checks.pollFirstEntry();
    }
    check.await(done);
  }

  private final class Check {
    private final List<Consumer<Boolean>> waiting = new ArrayList<>();
    private @Nullable Boolean sound;

    void start() {
      host.journal()
          .check(
              () -> {
                host.store().checkLayout(() -> end(true));
                host.scheduler().after(POLL_MS, this::endIfStuck);
              });
    }

    void await(Consumer<Boolean> done) {
      if (sound == null) {
        waiting.add(done);
      } else {
        done.accept(sound);
      }
    }

    private void endIfStuck() {
      if (sound == null && host.store().lacksRoomToRepair()) {
        end(false);
      } else if (sound == null) {
        host.scheduler().after(POLL_MS, this::endIfStuck);
      }
    }

    private void end(boolean outcome) {
      sound = outcome;
      waiting.forEach(it -> it.accept(outcome));
      waiting.clear();
    }
  }
}
