package dev.baton.storage.store;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The reads of the files that are under way, and that another node could serve instead. */
final class AwaitedReads {
  /** With so many given up and still unfinished, no thread is free, and a new one is refused. */
  private static final int MAX_GIVEN_UP = 8;

  private final Set<Read> awaited = new LinkedHashSet<>();
  private int givenUp;

  final class Read {
    private final Runnable giveNothing;
    private boolean overdue;

    private Read(Runnable giveNothing) {
      this.giveNothing = giveNothing;
    }

    /** The disk has answered. Runs the outcome, unless the read has been given up. */
    void end(Runnable outcome) {
      if (awaited.remove(this)) {
        outcome.run();
      } else {
        givenUp--;
      }
    }
  }

  boolean isFull() {
    return givenUp >= MAX_GIVEN_UP;
  }

  Read begin(Runnable giveNothing) {
    var read = new Read(giveNothing);
    awaited.add(read);
    return read;
  }

  /** Gives up those that were under way at the last call too. */
  void giveUp() {
    for (Read read : List.copyOf(awaited)) {
      if (read.overdue) {
        awaited.remove(read);
        givenUp++;
        read.giveNothing.run();
      }
      read.overdue = true;
    }
  }
}
