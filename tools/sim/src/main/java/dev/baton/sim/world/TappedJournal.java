package dev.baton.sim.world;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.JournalRecord;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Tells the witnesses of each record that is on disk, before its node can act on that. */
final class TappedJournal implements Journal {
  private record Unsynced(JournalRecord record, long position) {}

  private final Journal journal;
  private final Realm realm;
  private final int node;
  private final Queue<Unsynced> unsynced = new ArrayDeque<>();

  TappedJournal(Journal journal, Realm realm, int node) {
    this.journal = journal;
    this.realm = realm;
    this.node = node;
  }

  @Override
  public void append(Consumer<ProtoWriter> record) {
    long position = journal.position();
    journal.append(
        out -> {
          int from = out.size();
          record.accept(out);
          unsynced.add(new Unsynced(parse(out, from), position));
        });
  }

  @Override
  public void appendCheckpoint(Runnable appends) {
    journal.appendCheckpoint(appends);
  }

  @Override
  public void whenDurable(Runnable action) {
    journal.whenDurable(afterTelling(action));
  }

  @Override
  public void whenDurableAndCaughtUp(Runnable action) {
    journal.whenDurableAndCaughtUp(afterTelling(action));
  }

  @Override
  public double backlog() {
    return journal.backlog();
  }

  @Override
  public long oldestRead() {
    return journal.oldestRead();
  }

  @Override
  public long position() {
    return journal.position();
  }

  @Override
  public long durablePosition() {
    return journal.durablePosition();
  }

  @Override
  public long startPosition() {
    return journal.startPosition();
  }

  @Override
  public void discardBefore(long position, Runnable done) {
    journal.discardBefore(position, afterTelling(done));
  }

  @Override
  public void whenLongerThan(long bytes, Runnable action) {
    journal.whenLongerThan(bytes, action);
  }

  @Override
  public void check(Runnable done) {
    journal.check(done);
  }

  @Override
  public boolean isOverrun() {
    return journal.isOverrun();
  }

  private Runnable afterTelling(Runnable action) {
    return () -> {
      while (!unsynced.isEmpty() && unsynced.element().position < journal.durablePosition()) {
        JournalRecord record = unsynced.remove().record;
        realm.witnesses().forEach(witness -> witness.synced(node, record));
      }
      action.run();
    };
  }

  private static JournalRecord parse(ProtoWriter out, int from) {
    try {
      return JournalRecord.parser().parseFrom(out.array(), from, out.size() - from);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
