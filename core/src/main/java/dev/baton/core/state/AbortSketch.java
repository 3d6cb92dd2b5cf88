package dev.baton.core.state;

import dev.baton.core.proto.TransactionsState.Span;
import java.util.Arrays;

/**
 * The set of the first offsets of a span's aborted transactions, in a fixed size. Once those that
 * the records still show are taken out, it says exactly which are left, if they are few.
 *
 * <p>It has the lowest coefficients of the product of {@code 1 + x * t} over all offsets {@code x},
 * modulo a prime. With few factors left, those are all of its coefficients.
 */
public final class AbortSketch {
  private static final long PRIME = Integer.MAX_VALUE;
  private static final int TERMS = 32;

  /** These must be zero, which shows that nothing was taken out that had not been put in. */
  private static final int SPARE_TERMS = 2;

  private final long[] terms = new long[TERMS + 1];
  private int count;

  public AbortSketch(Span span) {
    count = span.getSketched();
    terms[0] = 1;
    for (int i = 0; i < span.getSketchCount(); i++) {
      terms[i + 1] = span.getSketch(i);
    }
  }

  public void add(long firstOffset) {
    count++;
    for (int i = TERMS; i > 0; i--) {
      terms[i] = (terms[i] + terms[i - 1] * factorOf(firstOffset)) % PRIME;
    }
  }

  public void remove(long firstOffset) {
    count--;
    for (int i = 1; i <= TERMS; i++) {
      terms[i] = Math.floorMod(terms[i] - terms[i - 1] * factorOf(firstOffset), PRIME);
    }
  }

  /** Whether it knows each of those that are left. */
  public boolean isExact() {
    return count >= 0
        && count <= TERMS - SPARE_TERMS
        && Arrays.stream(terms, count + 1, TERMS + 1).allMatch(it -> it == 0);
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** Returns whether it was there. The sketch must be exact. */
  public boolean removeIfPresent(long firstOffset) {
    remove(firstOffset);
    boolean wasThere = isExact();
    if (!wasThere) {
      add(firstOffset);
    }
    return wasThere;
  }

  public void writeTo(Span.Builder span) {
    span.setSketched(count).clearSketch();
    for (int i = 1; i <= Math.min(count, TERMS); i++) {
      span.addSketch((int) terms[i]);
    }
  }

  private static long factorOf(long offset) {
    return 1 + offset % (PRIME - 1);
  }
}
