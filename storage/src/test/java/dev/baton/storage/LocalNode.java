package dev.baton.storage;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.host.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Storage on real files and threads, with a protocol loop of its own. */
final class LocalNode implements AutoCloseable {
  final NodeStorage storage;
  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();

  LocalNode(Path dataDir, StoreFormat format, Consumer<JournalRecord> replayed) throws Exception {
    storage =
        NodeStorage.open(dataDir, null, 1, "old", format, loop, failure::completeExceptionally);
    loop.submit(() -> replay(replayed)).get();
  }

  LocalNode(
      Path dataDir, StoreFormat format, StorageSettings settings, Consumer<JournalRecord> replayed)
      throws Exception {
    storage =
        NodeStorage.open(
            dataDir, null, 1, "old", format, settings, loop, failure::completeExceptionally);
    loop.submit(() -> replay(replayed)).get();
  }

  /** Starts an action on the protocol loop. */
  <T> CompletableFuture<T> ask(Consumer<Consumer<T>> action) {
    var answer = new CompletableFuture<T>();
    loop.execute(
        () -> {
          try {
            action.accept(answer::complete);
          } catch (RuntimeException bug) {
            answer.completeExceptionally(bug);
          }
        });
    return answer;
  }

  /** Waits for an action's answer, or fails with the cause of a fatal error. */
  <T> T await(CompletableFuture<T> answer) {
    CompletableFuture.anyOf(answer, failure).orTimeout(2, MINUTES).join();
    return answer.join();
  }

  void appendDurably(List<JournalRecord> records) {
    await(
        this.<Boolean>ask(
            done -> {
              records.forEach(storage.journal()::append);
              storage.journal().whenDurable(() -> done.accept(true));
            }));
  }

  void flush() {
    await(this.<Boolean>ask(done -> storage.store().flush(() -> done.accept(true))));
  }

  List<Batch> read(PartitionId partition, long offset, int maxBytes) {
    return await(ask(done -> storage.store().read(partition, offset, maxBytes, done)));
  }

  @Override
  public void close() {
    storage.close();
    loop.close();
  }

  private Void replay(Consumer<JournalRecord> replayed) throws IOException {
    storage.replay(replayed);
    return null;
  }
}
