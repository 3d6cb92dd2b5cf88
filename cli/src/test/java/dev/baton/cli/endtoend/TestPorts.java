package dev.baton.cli.endtoend;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Keeps apart the ports of tests that run side by side. A stopped node's ports look free, so
 * without this a neighbour could take them before it restarts.
 */
final class TestPorts {
  private static final int FIRST = 20_000;

  /** The demo chooses its ports below these, and scripts/clients above. */
  private static final int END = 30_000;

  private static final int NODES_IN_A_TEST = 20;

  /** A node listens on P, P+100 and P+200, so only every third hundred can be a P. */
  private static final int[] BLOCKS =
      IntStream.iterate(FIRST, port -> port + 200 < END, port -> port + NODES_IN_A_TEST)
          .filter(port -> (port - FIRST) % 300 < 100)
          .toArray();

  /** It starts anywhere, since another clone may be running the same tests. */
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(BLOCKS.length));

  private TestPorts() {}

  /** The first port of a block that no other test of this run has. */
  static int nextBlock() {
    return BLOCKS[NEXT.getAndIncrement() % BLOCKS.length];
  }
}
