package dev.baton.faults.pipeline;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CommitFailedException;

/** What the processors asked for and were told, and the check of a reader against that. */
final class Outcomes {
  private final Set<Long> askedToCommit = new HashSet<>();
  private final Set<Long> committed = new HashSet<>();
  private final List<String> errors = new ArrayList<>();
  private long begun;
  private int aborted;
  private int fenced;
  private long longestMs;

  /** Gives the transaction its number. */
  synchronized long begin() {
    return begun++;
  }

  synchronized void askToCommit(long transaction) {
    askedToCommit.add(transaction);
  }

  synchronized void committed(long transaction, long tookMs) {
    committed.add(transaction);
    longestMs = Math.max(longestMs, tookMs);
  }

  synchronized void aborted() {
    aborted++;
  }

  synchronized void fenced() {
    fenced++;
  }

  /** A client that nobody has replaced has got an error. */
  synchronized void failed(Exception cause) {
    errors.add(cause.getCause() == null ? cause.toString() : cause + ": " + cause.getCause());
  }

  /** The first rebalances must refuse the offsets of the members that they overtake. */
  synchronized void groupHasFormed() {
    errors.removeIf(error -> error.contains(CommitFailedException.class.getName()));
  }

  synchronized List<String> errors() {
    return List.copyOf(errors);
  }

  /** Until then, a clean output shows nothing. */
  synchronized boolean hasAbortedAndFenced() {
    return aborted > 0 && fenced > 0;
  }

  /**
   * What is wrong with the output, as one {@code read_committed} consumer has read it.
   *
   * @param transfers how many the input has, numbered from zero
   */
  synchronized List<String> violations(long transfers, List<Posting> read) {
    var found = new ArrayList<String>();
    var unread = new TreeSet<>(committed);
    for (Posting posting : read) {
      unread.remove(posting.transaction());
      if (!askedToCommit.contains(posting.transaction())) {
        found.add("read " + posting + ", which nobody asked to commit");
      }
    }
    unread.forEach(it -> found.add("transaction " + it + " committed, and was not read"));
    var byTransfer = read.stream().collect(Collectors.groupingBy(Posting::transfer));
    for (long transfer = 0; transfer < transfers; transfer++) {
      List<Posting> postings = byTransfer.getOrDefault(transfer, List.of());
      if (!isWhole(postings)) {
        found.add("transfer " + transfer + " is not counted once: " + postings);
      }
    }
    return found;
  }

  @Override
  public synchronized String toString() {
    return "%d commits, of which the longest took %d ms, %d aborts, %d fenced zombies, %d errors"
        .formatted(committed.size(), longestMs, aborted, fenced, errors.size());
  }

  private static boolean isWhole(List<Posting> postings) {
    return postings.stream()
            .map(Posting::kind)
            .sorted()
            .toList()
            .equals(List.of(Posting.Kind.values()))
        && postings.stream().map(Posting::transaction).distinct().count() == 1;
  }
}
