package dev.baton.adopt.report;

import dev.baton.adopt.report.LogCursor.Item;
import dev.baton.adopt.report.LogCursor.Kind;

/** One of the two logs that are compared. */
enum Side {
  KAFKA("Kafka"),
  BATON("Baton");

  private final String title;

  Side(String title) {
    this.title = title;
  }

  Side other() {
    return this == KAFKA ? BATON : KAFKA;
  }

  /** Kafka lists no aborts to a replica, so a transaction's value counts only if Baton has it. */
  boolean changesTable(Item item) {
    return item.kind() == Kind.TOMBSTONE
        || (item.kind() == Kind.VALUE && (this == BATON || item.transaction() < 0));
  }

  String aloneHas(long offset) {
    return "%s has offset %d, and %s does not".formatted(title, offset, other().title);
  }
}
