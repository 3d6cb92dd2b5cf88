package dev.baton.sim.world;

import dev.baton.core.codec.BatchCursor;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Member;
import dev.baton.storage.run.BlockPart;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Stands between the core and its store. It tells witnesses what goes in, and may garble it. */
final class TappedStore implements RecordStore {
  private final RecordStore store;
  private final Realm realm;
  private final Drive drive;
  private final Member member;

  TappedStore(RecordStore store, Realm realm, Drive drive, Member member) {
    this.store = store;
    this.realm = realm;
    this.drive = drive;
    this.member = member;
  }

  @Override
  public void add(PartitionId key, Batch batch) {
    tap(key, List.of(batch), written -> store.add(key, written.getFirst()));
  }

  /** It passes on the fold's own array, by which the store finds the journal's copy. */
  @Override
  public Appender appender(PartitionId key) {
    Appender direct = store.appender(key);
    return (offset, count, epoch, maxTimestamp, checksum, bytes, from, length) -> {
      Batch batch =
          BatchSink.batch(offset, count, epoch, maxTimestamp, checksum, bytes, from, length);
      tap(
          key,
          List.of(batch),
          written -> {
            if (written.getFirst().equals(batch)) {
              direct.add(offset, count, epoch, maxTimestamp, checksum, bytes, from, length);
            } else {
              store.add(key, written.getFirst());
            }
          });
    };
  }

  @Override
  public Appender concurrentAppender(PartitionId key, Appender otherwise) {
    var declined = new AtomicBoolean();
    Appender direct = store.concurrentAppender(key, (_, _, _, _, _, _, _, _) -> declined.set(true));
    return (offset, count, epoch, maxTimestamp, checksum, bytes, from, length) -> {
      declined.set(drive.mayHideDamage());
      if (!declined.get()) {
        direct.add(offset, count, epoch, maxTimestamp, checksum, bytes, from, length);
      }
      BatchSink noting =
          (_, batch) -> realm.witnesses().forEach(it -> it.stored(member, key, batch, true));
      (declined.get() ? otherwise : noting.appender(key))
          .add(offset, count, epoch, maxTimestamp, checksum, bytes, from, length);
    };
  }

  @Override
  public void endConcurrentAdds() {
    store.endConcurrentAdds();
  }

  @Override
  public void addAll(BatchCursor cursor) {
    PartitionId key = cursor.partition();
    tap(key, copiesOf(cursor, 0), written -> addAllOf(key, written));
  }

  @Override
  public boolean takesBlocks() {
    return store.takesBlocks();
  }

  @Override
  public void addCopied(PartitionId key, PackedBatches copied, long from, long to) {
    if (!copied.holdsBlocks()) {
      addAll(copied.batches(key, from, to));
      return;
    }
    var batches = new ArrayList<Batch>();
    BlockPart.allIn(copied, key, from, to)
        .forEach(part -> batches.addAll(copiesOf(part.batches(), from)));
    tap(
        key,
        batches,
        written -> {
          if (written.equals(batches)) {
            store.addCopied(key, copied, from, to);
          } else {
            addAllOf(key, written);
          }
        });
  }

  private void addAllOf(PartitionId key, List<Batch> batches) {
    store.addAll(PackedBatches.of(batches).batches(key, 0, Long.MAX_VALUE));
  }

  private static List<Batch> copiesOf(BatchCursor cursor, long from) {
    var batches = new ArrayList<Batch>();
    for (; cursor.hasBatch(); cursor.next()) {
      if (cursor.offset() >= from) {
        batches.add(cursor.copy(new byte[cursor.payloadBytes()]));
      }
    }
    return batches;
  }

  private void tap(PartitionId key, List<Batch> batches, Consumer<List<Batch>> add) {
    var written = new ArrayList<Batch>();
    var notes = new ArrayList<Consumer<Witness>>();
    for (Batch batch : batches) {
      boolean isNew = store.firstMissing(key, batch.getBaseOffset()) == batch.getBaseOffset();
      Batch kept = isNew && drive.garblesNow(key) ? Garbling.garble(batch) : batch;
      written.add(kept);
      notes.add(witness -> witness.stored(member, key, kept, isNew));
    }
    add.accept(written);
    notes.forEach(realm.witnesses()::forEach);
  }

  @Override
  public void remove(PartitionId key, long fromOffset, long toOffset) {
    store.remove(key, fromOffset, toOffset);
    realm.witnesses().forEach(witness -> witness.removed(member, key, fromOffset, toOffset));
  }

  @Override
  public void erase(PartitionId key, long fromOffset) {
    store.erase(key, fromOffset);
    realm.witnesses().forEach(witness -> witness.removed(member, key, fromOffset, Long.MAX_VALUE));
  }

  @Override
  public void onDamage(Consumer<PartitionId> listener) {
    store.onDamage(listener);
  }

  @Override
  public List<PartitionId> partitions() {
    return store.partitions();
  }

  @Override
  public long firstMissing(PartitionId key, long offset) {
    return store.firstMissing(key, offset);
  }

  @Override
  public long firstHeld(PartitionId partition, long offset) {
    return store.firstHeld(partition, offset);
  }

  @Override
  public void read(
      PartitionId key, long offset, int maxBytes, ReadMemory memory, Consumer<List<Batch>> done) {
    store.read(
        key,
        offset,
        maxBytes,
        memory,
        batches -> {
          realm.witnesses().forEach(witness -> witness.read(member, key, batches));
          done.accept(batches);
        });
  }

  @Override
  public void read(
      PartitionId key, long offset, int maxBytes, PackedBatches answer, Runnable done) {
    store.read(key, offset, maxBytes, answer, done);
  }

  @Override
  public void readIntact(
      PartitionId key, long offset, int maxBytes, ReadMemory memory, Consumer<Intact> done) {
    store.readIntact(
        key,
        offset,
        maxBytes,
        memory,
        intact -> {
          realm.witnesses().forEach(witness -> witness.read(member, key, intact.batches()));
          done.accept(intact);
        });
  }

  @Override
  public void skipOlder(PartitionId key, long offset, long timestamp, LongConsumer done) {
    store.skipOlder(key, offset, timestamp, done);
  }

  @Override
  public void giveUpReads() {
    store.giveUpReads();
  }

  @Override
  public void digest(PartitionId key, long fromOffset, long toOffset, LongConsumer done) {
    realm.witnesses().forEach(witness -> witness.digesting(member, key, fromOffset));
    store.digest(key, fromOffset, toOffset, done);
  }

  @Override
  public boolean lacksRoomToRepair() {
    return store.lacksRoomToRepair();
  }

  @Override
  public void checkLayout(Runnable done) {
    store.checkLayout(done);
  }

  @Override
  public void flush(Runnable done) {
    store.flush(witnessed(_ -> true, done));
  }

  @Override
  public void flush(List<PartitionId> keys, Runnable done) {
    store.flush(keys, witnessed(Set.copyOf(keys)::contains, done));
  }

  @Override
  public boolean isWriting() {
    return store.isWriting();
  }

  @Override
  public long paceTidying(long bytesPerSecond) {
    return store.paceTidying(bytesPerSecond);
  }

  @Override
  public void setSyncsLate(boolean late) {
    store.setSyncsLate(late);
  }

  @Override
  public void whenRoom(Runnable action) {
    store.whenRoom(action);
  }

  private Runnable witnessed(Predicate<PartitionId> keys, Runnable done) {
    List<Runnable> notes = realm.witnesses().stream().map(it -> it.flushing(member, keys)).toList();
    return () -> {
      notes.forEach(Runnable::run);
      done.run();
    };
  }
}
