package dev.baton.storage;

import dev.baton.core.port.Journal;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.disk.Disk;
import dev.baton.storage.host.StorageHost;
import dev.baton.storage.host.StorageSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A node's data folder: its identity, its journal and its record store. */
@SuppressWarnings("DoNotCallSuggester")
public final class NodeStorage implements AutoCloseable {
  private NodeStorage() {}

  /** Locks and opens a real folder, with threads of its own. */
  public static NodeStorage open(
      Path dataDir,
      int nodeId,
      String cluster,
      StoreFormat format,
      Executor protocolLoop,
      Consumer<Throwable> fatal)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Opens any disk, on the host's threads. */
  public static NodeStorage open(
      Disk disk,
      int nodeId,
      String cluster,
      StoreFormat format,
      StorageSettings settings,
      StorageHost host)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  public long diskId() {
    throw new UnsupportedOperationException();
  }

  /**
   * Gives the journal's records in order. Call it once, on the protocol loop, before any append.
   *
   * @throws DamagedJournalException if durable records are lost
   */
  public void replay(Consumer<JournalRecord> consumer) throws IOException {
    throw new UnsupportedOperationException();
  }

  /**
   * After a replay that found damage, sets the journal aside and gives the disk a new id. Stored
   * records stay. Throw away whatever the failed replay built, ask again for {@link #diskId} and
   * {@link #journal}, and call {@link #replay} again.
   */
  public void resetJournal() throws IOException {
    throw new UnsupportedOperationException();
  }

  public Journal journal() {
    throw new UnsupportedOperationException();
  }

  public RecordStore store() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
