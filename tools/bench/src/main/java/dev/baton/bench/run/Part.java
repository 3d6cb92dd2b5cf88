package dev.baton.bench.run;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.Results;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One share of a run, in this process or another. Its methods are the steps of a run, in order. */
interface Part extends AutoCloseable {
  /** Creates the topics, fills the backlog and starts the clients. */
  void start() throws InterruptedException;

  /** Returns once every producer and group is at work. */
  void settle() throws InterruptedException;

  void startTiming() throws InterruptedException;

  /** May be called at any time after the start, from any thread. */
  Progress progress();

  void storm() throws InterruptedException;

  void surge(Bench.Surge surge) throws InterruptedException;

  /** See {@link Bench#snapshot}. May be called at any time after the start, from any thread. */
  CompletableFuture<Optional<Results>> snapshot();

  /** Stops producing, drains and checks. It does so only once. */
  Results finish() throws InterruptedException;

  Results readBack(String bootstrap) throws InterruptedException;

  @Override
  void close();

  /**
   * All that a process needs to run a part.
   *
   * @param load the whole load, of which the part runs its share
   * @param host which of those that share the load this is, from 0
   */
  record Job(String run, Load load, int host, Share share, String bootstrap, Duration patience) {}
}
