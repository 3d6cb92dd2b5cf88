package dev.baton.storage.disk;

import java.io.IOException;

/** Something that was durable is missing, or fails its checksum. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedFileException(String message) {
    super(message);
  }
}
