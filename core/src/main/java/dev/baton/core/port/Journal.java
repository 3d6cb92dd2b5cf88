package dev.baton.core.port;

import dev.baton.core.proto.JournalRecord;

/** The node's one log of writes. After a crash it replays a prefix that holds all durable ones. */
public interface Journal {
  void append(JournalRecord record);

  /** Runs the action once all records appended so far are fsynced. Actions run in order. */
  void whenDurable(Runnable action);

  /** The place of the next record: a count of bytes that only rises, across restarts too. */
  long position();

  /** The place of the first record that a restart would replay. */
  long startPosition();

  /** Lets the journal forget the records before a position. It may keep some of them. */
  void discardBefore(long position);
}
