package dev.baton.core.testing;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.JournalRecord;
import java.util.List;
import java.util.function.Consumer;

/** A journal that keeps everything, and syncs in no time. */
public record MemoryJournal(Scheduler scheduler, List<JournalRecord> records) implements Journal {
  @Override
  public void append(Consumer<ProtoWriter> record) {
    records.add(Encodings.parse(JournalRecord.parser(), record));
  }

  @Override
  public void whenDurable(Runnable action) {
    scheduler.soon(action);
  }

  @Override
  public void whenDurableAndCaughtUp(Runnable action) {
    whenDurable(action);
  }

  @Override
  public long oldestRead() {
    return 0;
  }

  @Override
  public double backlog() {
    return 0;
  }

  @Override
  public long position() {
    return records.size();
  }

  @Override
  public long durablePosition() {
    return position();
  }

  @Override
  public long startPosition() {
    return 0;
  }

  @Override
  public void discardBefore(long position, Runnable done) {
    scheduler.soon(done);
  }

  @Override
  public void whenLongerThan(long bytes, Runnable action) {}

  @Override
  public void check(Runnable done) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isOverrun() {
    return false;
  }
}
