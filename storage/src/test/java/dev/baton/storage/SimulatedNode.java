package dev.baton.storage;

import dev.baton.core.port.Journal;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.host.StorageHost;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.simulated.MemoryDisk;
import dev.baton.storage.simulated.TestSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Storage on a memory disk, whose tasks run one at a time in a seeded order. */
final class SimulatedNode {
  final SplittableRandom random;
  MemoryDisk disk;
  MemoryDisk journalDisk;
  final List<Throwable> failures = new ArrayList<>();

  /** While true, the store's writes make no progress. */
  boolean backgroundStalled;

  Runnable onRest = () -> {};
  Consumer<BooleanSupplier> onGivingWay = _ -> {};
  NodeStorage storage;
  private final StoreFormat format;
  private final StorageSettings settings;
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<Runnable> backgroundTasks = new ArrayList<>();

  SimulatedNode(long seed, StoreFormat format) {
    this(seed, format, TestSettings.TINY);
  }

  SimulatedNode(long seed, StoreFormat format, StorageSettings settings) {
    this.format = format;
    this.settings = settings;
    random = new SplittableRandom(seed);
    disk = new MemoryDisk(seed);
    journalDisk = disk;
  }

  /** Kills the process, if there is one, and opens the disk. */
  void open() throws IOException {
    tasks.clear();
    backgroundTasks.clear();
    failures.clear();
    storage = NodeStorage.open(new Folders(disk, journalDisk), 1, "old", format, settings, host());
  }

  List<JournalRecord> start() throws IOException {
    open();
    var records = new ArrayList<JournalRecord>();
    storage.replay(records::add);
    return records;
  }

  /** Stops by a kill or a power cut, often inside a task, and sometimes again while starting. */
  List<JournalRecord> crashAndStart() throws IOException {
    if (random.nextBoolean()) {
      disk.failAfter(random.nextInt(12));
      run(10);
    }
    while (random.nextInt(4) == 0) {
      loseProcessOrPower();
      disk.failAfter(random.nextInt(12));
      try {
        start();
      } catch (IOException failure) {
        if (!failure.getMessage().equals("the disk has failed")) {
          throw failure;
        }
      }
    }
    loseProcessOrPower();
    return start();
  }

  StorageHost host() {
    return new StorageHost(
        tasks::add,
        tasks::add,
        () -> {},
        mayWait -> onGivingWay.accept(mayWait),
        backgroundTasks::add,
        tasks::add,
        (_, action) -> tasks.add(action),
        _ -> onRest.run(),
        random,
        failures::add,
        Scale.FULL);
  }

  Journal journal() {
    return storage.journal();
  }

  RecordStore store() {
    return storage.store();
  }

  /** Returns whether it ran out of tasks. */
  boolean run(int steps) {
    for (int i = 0; i < steps; i++) {
      int ready = tasks.size() + (backgroundStalled ? 0 : backgroundTasks.size());
      if (ready == 0) {
        return true;
      }
      int pick = random.nextInt(ready);
      (pick < tasks.size() ? tasks.remove(pick) : backgroundTasks.remove(pick - tasks.size()))
          .run();
    }
    return false;
  }

  void settle() {
    if (!run(100_000)) {
      throw new AssertionError("storage never comes to rest");
    }
  }

  private void loseProcessOrPower() {
    if (random.nextInt(3) == 0) {
      disk.heal();
    } else {
      disk.crash();
    }
  }
}
