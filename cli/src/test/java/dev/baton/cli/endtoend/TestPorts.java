package dev.baton.cli.endtoend;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Keeps apart the ports of tests that run side by side. A stopped node's ports look free, so
 * without this a neighbour could take them before it restarts.
 */
final class TestPorts {
  /** The demo and scripts/clients choose theirs from 20,000 up. */
  private static final int FIRST = 10_000;

  /** A node listens on P, P+100 and P+200. */
  private static final int BLOCK_SIZE = 300;

  private static final int BLOCKS = 33;

  /** It starts anywhere, since another clone may be running the same tests. */
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(BLOCKS));

  private TestPorts() {}

  /** The first port of a block that no running test has. */
  static int nextBlock() {
    return FIRST + NEXT.getAndIncrement() % BLOCKS * BLOCK_SIZE;
  }
}
