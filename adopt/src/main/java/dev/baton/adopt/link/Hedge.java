package dev.baton.adopt.link;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Asks a second source when the first fails or is slow. */
final class Hedge {
  private Hedge() {}

  /** Gives the earlier answer, and fails only if both sources do. */
  static <T> CompletableFuture<T> after(
      long patienceMs, CompletableFuture<T> first, Supplier<CompletableFuture<T>> second) {
    CompletableFuture<T> answer =
        first
            .copy()
            .orTimeout(patienceMs, TimeUnit.MILLISECONDS)
            .exceptionallyCompose(_ -> second.get())
            .exceptionallyCompose(_ -> first);
    var _ = first.thenAccept(answer::complete);
    return answer;
  }
}
