package dev.baton.core.service;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Puts back in order the batches without sequence numbers that have crossed the close of their
 * connection. Java sends those again in reverse. The node that has closed it still reads them, and
 * tells the leader their checksums. That writer's next batches then wait until all of these have
 * come again. Nothing is ever dropped here, so a wrong guess costs only time.
 */
final class CrossedBatches {
  /** Covers a reconnection and a refresh of metadata. */
  private static final long EXPECTED_FOR_MS = 10_000;

  /** Retries follow each other closely, and writes may stall for only 3 s. */
  private static final long LONGEST_HOLD_MS = 1_500;

  private static final int MAX_WRITERS = 256;

  /** For each writer. Java has five requests in flight by default. */
  private static final int MAX_BATCHES = 64;

  private record Held(int checksum, Runnable write) {}

  private static final class Writer {
    final List<Integer> expected = new ArrayList<>();

    /** Bounded by the requests that connections may have in flight. */
    final List<Held> held = new ArrayList<>();

    /** Another producer has the same client id, and the retries wait for its answers. */
    boolean isShared;

    int arrived;
    Scheduler.Timer limit = () -> {};

    /** One that is not expected was queued behind the others, and never reached the network. */
    int placeOf(Held batch) {
      int place = expected.indexOf(batch.checksum());
      return place < 0 ? MAX_BATCHES : place;
    }
  }

  private final Scheduler scheduler;
  private final Map<Integer, Writer> writers = new LinkedHashMap<>(0);

  CrossedBatches(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isEmpty() {
    return writers.isEmpty();
  }

  /** To be called in the order in which the batches were first sent. */
  void expect(int id, int checksum) {
    Writer writer = writers.get(id);
    if (writer == null && writers.size() < MAX_WRITERS) {
      writer = new Writer();
      writer.limit = scheduler.after(EXPECTED_FOR_MS, () -> release(id));
      writers.put(id, writer);
    }
    if (writer != null
        && writer.expected.size() < MAX_BATCHES
        && !writer.expected.contains(checksum)) {
      writer.expected.add(checksum);
    }
  }

  /** Runs the batch's write, now or in its turn. */
  void admit(Request batch, Runnable write) {
    int id = batch.getWriter();
    Writer writer = batch.hasWriter() ? writers.get(id) : null;
    int checksum = batch.getWrite().getRecords().getChecksum();
    if (writer == null || (writer.isShared && !writer.expected.contains(checksum))) {
      write.run();
      return;
    }
    if (writer.held.isEmpty()) {
      writer.limit.cancel();
      writer.limit = scheduler.after(LONGEST_HOLD_MS, () -> endHold(id, writer));
    }
    writer.held.add(new Held(checksum, write));
    if (writer.expected.contains(checksum) && ++writer.arrived == writer.expected.size()) {
      release(id);
    }
  }

  void releaseAll() {
    List.copyOf(writers.keySet()).forEach(this::release);
  }

  private void endHold(int id, Writer writer) {
    if (writer.arrived > 0) {
      release(id);
      return;
    }
    List<Held> others = List.copyOf(writer.held);
    writer.held.clear();
    writer.isShared = true;
    writer.limit = scheduler.after(EXPECTED_FOR_MS, () -> release(id));
    others.forEach(batch -> batch.write().run());
  }

  private void release(int id) {
    Writer writer = writers.remove(id);
    if (writer != null) {
      writer.limit.cancel();
      writer.held.sort(Comparator.comparingInt(writer::placeOf));
      writer.held.forEach(batch -> batch.write().run());
    }
  }
}
