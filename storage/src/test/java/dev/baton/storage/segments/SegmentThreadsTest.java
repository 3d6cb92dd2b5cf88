package dev.baton.storage.segments;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.BatchCursor;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.Writeback;
import dev.baton.storage.host.Workers;
import dev.baton.storage.run.Unwritten;
import dev.baton.storage.simulated.MemoryDisk;
import dev.baton.storage.simulated.TestSettings;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The store's threads beside each other, while the disk holds one of them up. */
class SegmentThreadsTest {
  private static final PartitionId EXPIRED = new PartitionId(7, 0);
  private static final PartitionId LIVE = new PartitionId(7, 1);

  private final MemoryDisk disk = new MemoryDisk(1);
  private final CompletableFuture<Void> heldUp = new CompletableFuture<>();
  private final CompletableFuture<Void> released = new CompletableFuture<>();
  private volatile Writeback writeback = (_, _, _) -> {};
  private volatile Runnable beforeDeleting = () -> {};
  private SegmentFiles files;

  @BeforeEach
  void open() throws IOException {
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (method.getName().equals("startWriteback")) {
            return writeback;
          }
          if (method.getName().equals("delete")) {
            beforeDeleting.run();
          }
          try {
            return method.invoke(disk, arguments);
          } catch (InvocationTargetException failure) {
            throw failure.getCause();
          }
        };
    var folder =
        (Disk)
            Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, calls);
    files = SegmentFiles.open(folder, TestSettings.TINY);
  }

  @AfterEach
  void release() {
    released.complete(null);
  }

  @Test
  void writesAndSyncsGoOnWhileAFileIsDeleted() throws Exception {
    write(EXPIRED);
    files.remove(EXPIRED, 0, 1);
    beforeDeleting = this::holdUp;
    Future<?> tidying = start(() -> files.tidy(_ -> true));
    heldUp.get(30, SECONDS);

    Future<?> writing =
        start(
            () -> {
              write(LIVE);
              write(EXPIRED);
              files.sync(_ -> true);
            });

    assertThat(writing).succeedsWithin(10, SECONDS);
    release();
    tidying.get(30, SECONDS);
    assertThat(files.pollLoss()).isNull();
    disk.crash();
    assertThat(SegmentFiles.open(disk, TestSettings.TINY).held())
        .map(it -> it.value().partition())
        .containsExactlyInAnyOrder(LIVE, EXPIRED);
  }

  @Test
  void aSyncFailsIfAnotherThreadWasToldOfTheDisksError() throws Exception {
    writeback =
        (_, _, _) -> {
          holdUp();
          throw new IOException("the device has failed");
        };
    Future<?> writing = start(() -> write(LIVE));
    heldUp.get(30, SECONDS);
    long syncedBefore = disk.syncedFiles();

    Future<?> syncing = start(() -> files.sync(_ -> true));
    while (disk.syncedFiles() == syncedBefore && !syncing.isDone()) {
      Thread.sleep(1);
    }
    release();

    assertThat(writing)
        .failsWithin(30, SECONDS)
        .withThrowableThat()
        .havingRootCause()
        .withMessage("the device has failed");
    assertThat(syncing)
        .failsWithin(30, SECONDS)
        .withThrowableThat()
        .havingRootCause()
        .withMessage("the device has failed");
  }

  private void holdUp() {
    heldUp.complete(null);
    released.join();
  }

  private void write(PartitionId partition) throws IOException {
    var bytes = ByteBuffer.allocate(100);
    BatchCursor.put(
        bytes,
        0,
        Batch.newBuilder().setCount(1).setPayload(ByteString.copyFromUtf8("record")).build());
    files.write(
        List.of(new Unwritten(BatchCursor.over(partition, 0, 1, bytes, 0), 1 << 20)), _ -> {});
  }

  private static Future<?> start(Workers.Task task) {
    var future =
        new FutureTask<Void>(
            () -> {
              task.run();
              return null;
            });
    Thread.ofPlatform().daemon().start(future);
    return future;
  }
}
