package dev.baton.storage;

import java.util.Locale;

/** How a cluster lays out committed records on disk. */
public enum StoreFormat {
  /** A series of append-only files for each partition. */
  SEGMENTS,
  /** A few large immutable files, each with compressed runs of many partitions. */
  PACKS;

  /** The name used in files, folders and messages. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
