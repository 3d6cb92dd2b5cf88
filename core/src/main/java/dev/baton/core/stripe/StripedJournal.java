package dev.baton.core.stripe;

import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.port.Journal;
import java.util.function.Consumer;

/** Keeps the records that forked code appends, and gives them to the journal at the join. */
final class StripedJournal implements Journal {
  private final Stripes stripes;
  private final Journal journal;
  private final PerStripe<Staged> staged;

  /** As of the fork, since asking the journal may change it. */
  private boolean wasOverrun;

  StripedJournal(Stripes stripes, Journal journal) {
    this.stripes = stripes;
    this.journal = journal;
    staged = new PerStripe<>(stripes, Staged::new, records -> records.drain(journal::append));
    stripes.beforeEachFork(() -> wasOverrun = journal.isOverrun());
  }

  @Override
  public void append(Consumer<ProtoWriter> record) {
    if (stripes.isForked()) {
      Staged records = staged.get();
      record.accept(records.writer());
      records.endItem();
    } else {
      journal.append(record);
    }
  }

  @Override
  public void appendCheckpoint(Runnable appends) {
    alone().appendCheckpoint(appends);
  }

  @Override
  public boolean isOverrun() {
    return stripes.isForked() ? wasOverrun : journal.isOverrun();
  }

  @Override
  public void whenDurable(Runnable action) {
    alone().whenDurable(action);
  }

  @Override
  public void whenDurableAndCaughtUp(Runnable action) {
    alone().whenDurableAndCaughtUp(action);
  }

  @Override
  public long oldestRead() {
    return alone().oldestRead();
  }

  @Override
  public double backlog() {
    return alone().backlog();
  }

  @Override
  public long position() {
    return alone().position();
  }

  @Override
  public long durablePosition() {
    return alone().durablePosition();
  }

  @Override
  public long startPosition() {
    return alone().startPosition();
  }

  @Override
  public void discardBefore(long position, Runnable done) {
    alone().discardBefore(position, done);
  }

  @Override
  public void whenLongerThan(long bytes, Runnable action) {
    alone().whenLongerThan(bytes, action);
  }

  @Override
  public void check(Runnable done) {
    alone().check(done);
  }

  private Journal alone() {
    stripes.checkNotForked();
    return journal;
  }
}
