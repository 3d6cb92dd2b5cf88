package dev.baton.storage.disk;

import java.io.IOException;
import java.nio.file.Path;

/** The device has failed a read, a write or a sync. No setting is at fault, so no restart helps. */
public final class DiskFailedException extends IOException {
  private static final long serialVersionUID = 1;

  DiskFailedException(String verb, Path file, int errno) {
    super("cannot %s %s: errno %d".formatted(verb, file, errno));
  }

  DiskFailedException(String verb, Path file, IOException cause) {
    super("cannot %s %s: %s".formatted(verb, file, cause.getMessage()), cause);
  }
}
