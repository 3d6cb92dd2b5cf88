package dev.baton.sim.hardware;

/**
 * What work costs on a real node, in microseconds of CPU. journal/a-model-of-load.md says where
 * each figure comes from, and which are guesses.
 */
final class Costs {
  /** So much for each piece of work, and so much more for each kilobyte in it. */
  record Cost(double each, double perKilobyte) {
    double of(long bytes) {
      return each + perKilobyte * bytes / 1_000;
    }
  }

  // The protocol loop. A message of 700 bytes takes 19 at its leader, and 7 at each follower.
  static final Cost CALL = new Cost(8, 1.5);
  static final Cost ENTRY_SENT = new Cost(4.65, 0.5);
  static final Cost ENTRY_RECEIVED = new Cost(6, 1.5);
  static final Cost READ = new Cost(15, 1);
  static final Cost HISTORY = new Cost(30, 1);
  static final double ENVELOPE = 5;

  // A handoff among 50 nodes takes 6 ms in all.
  static final double ROUTE = 15;
  static final double VOTE = 30;
  static final double CONTROL_ENTRY = 100;
  static final double SNAPSHOT = 300;

  // The client loops. A request includes the write of its answer, but not that answer's bytes.
  static final Cost REQUEST = new Cost(20.5, 2);
  static final Cost ANSWER = new Cost(0, 2);
  static final double LOOK_UP = 50;
  static final double CONNECTION = 100;

  /** The journal's and the store's threads. */
  static final Cost WRITE = new Cost(0, 2.4);

  // A new process's work takes this much longer, and less as it runs. Compilers take more again.
  static final double COLD_EXTRA = 2;
  static final double WARM_UP_MICROS = 750_000;
  static final double COMPILING_PER_EXTRA = 3.4;

  private Costs() {}
}
