package dev.baton.core.testing;

import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.JournalRecord;
import java.util.List;

/** A journal that keeps everything, and syncs in no time. */
public record MemoryJournal(Scheduler scheduler, List<JournalRecord> records) implements Journal {
  @Override
  public void append(JournalRecord record) {
    records.add(record);
  }

  @Override
  public void whenDurable(Runnable action) {
    scheduler.soon(action);
  }

  @Override
  public long position() {
    return records.size();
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
  public boolean isOverrun() {
    return false;
  }
}
