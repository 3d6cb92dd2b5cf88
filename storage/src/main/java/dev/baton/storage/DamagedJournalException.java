package dev.baton.storage;

import java.io.IOException;

/** The journal has lost records that were durable. See {@link NodeStorage#resetJournal}. */
public final class DamagedJournalException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedJournalException(String message, Throwable cause) {
    super(message, cause);
  }
}
