package dev.baton.faults.pipeline;

/**
 * One record of the pipeline's output. A transaction writes one of each kind for a transfer.
 *
 * @param transaction its number among all that any processor has begun
 */
record Posting(long transfer, Kind kind, long transaction) {
  /** Each goes to another partition. A receipt is a scheduled message. */
  enum Kind {
    DEBIT,
    CREDIT,
    RECEIPT
  }

  static Posting parse(String text) {
    String[] parts = text.split(" ", -1);
    return new Posting(Long.parseLong(parts[0]), Kind.valueOf(parts[1]), Long.parseLong(parts[2]));
  }

  String text() {
    return transfer + " " + kind + " " + transaction;
  }
}
