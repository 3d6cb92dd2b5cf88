package dev.baton.core.compaction;

import dev.baton.core.history.BackgroundPacer;
import dev.baton.core.history.PacedQueue;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.Host;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.port.Cleaner;
import org.jspecify.annotations.Nullable;

/** What all compaction on a node shares: memory for two key maps, the pace, and the disk. */
public final class Resources {
  static final int READ_BYTES = 1 << 20;
  private static final int READS_AT_ONCE = 4;

  final Host host;
  final Reader reader;
  final Cleaner cleaner;
  final PacedQueue reads;

  /** Apart from {@link #reads}, so that a silent peer holds up no work on this node's own disk. */
  final PacedQueue copies;

  // A leader keeps its map while it waits for its checker's. With one queue, nodes would deadlock.
  final Turns leading;
  final Turns checking;

  private DiskSpace space = new DiskSpace(Long.MAX_VALUE, Long.MAX_VALUE);

  public Resources(Host host, Reader reader, Cleaner cleaner, BackgroundPacer pacer) {
    this.host = host;
    this.reader = reader;
    this.cleaner = cleaner;
    this.reads = new PacedQueue(pacer, BackgroundPacer.Work.COMPACTION, READS_AT_ONCE);
    this.copies = new PacedQueue(pacer, BackgroundPacer.Work.COMPACTION, READS_AT_ONCE);
    this.leading = new Turns(host.scheduler());
    this.checking = new Turns(host.scheduler());
  }

  public void setDiskSpace(DiskSpace latest) {
    space = latest;
  }

  /**
   * Takes room for new chunks, or says why there is none. They may use half of a full disk's
   * reserve, as only compaction may be able to free that disk.
   */
  public @Nullable String takeRoom(long bytes) {
    return take(bytes, space.reserveBytes() / 2) ? null : noRoom();
  }

  /** An {@link InputExchange} may use a little more, as an offer that failed has used that up. */
  boolean takeRoomToExchange(long bytes) {
    return take(bytes, keptFromExchangeBytes());
  }

  boolean hasRoomToExchange(long bytes) {
    return space.freeBytes() - bytes >= keptFromExchangeBytes();
  }

  private long keptFromExchangeBytes() {
    return space.reserveBytes() / 16 * 7;
  }

  private boolean take(long bytes, long keptBytes) {
    if (space.freeBytes() - bytes < keptBytes) {
      return false;
    }
    space = new DiskSpace(space.freeBytes() - bytes, space.totalBytes());
    return true;
  }

  String noRoom() {
    return "node " + host.node() + " has no room on its disk for the cleaned records";
  }
}
