package dev.baton.sim.world;

import dev.baton.storage.disk.MemoryDisk;

/** A machine's disk: what it holds, how slow it is, and what has been done to it. */
public final class Drive {
  private final Dice dice;
  private final Trace trace;
  private final String name;
  private final int leastMicros;
  private MemoryDisk contents;
  private int maxStallMs;
  private boolean failing;
  private boolean corrupt;

  Drive(Realm realm, Dice dice, int node) {
    this.dice = dice;
    trace = realm.trace();
    name = "n" + node + "'s disk";
    leastMicros = realm.layout().diskMicros();
    contents = new MemoryDisk(dice.nextLong());
  }

  /** Adds up to this much to each piece of work. */
  public void slowDown(int maxStallMs) {
    trace.headline("slow " + name + " by up to " + maxStallMs + " ms");
    this.maxStallMs = maxStallMs;
  }

  /** Fails in the middle of some piece of work, such as between a write and its sync. */
  public void failAfter(int changes) {
    trace.headline("fail " + name + " after " + changes + " changes");
    failing = true;
    contents.failAfter(changes);
  }

  public void failNextSync() {
    trace.headline("fail the next sync of " + name);
    failing = true;
    contents.failNextSync();
  }

  /** Ends slowness and failures. Lost contents stay lost. */
  public void heal() {
    maxStallMs = 0;
    contents.heal();
  }

  public MemoryDisk backup() {
    trace.headline("back up " + name);
    return contents.copy();
  }

  /** Whether a bit has ever been flipped here. It may lie undiscovered for good. */
  public boolean isCorrupt() {
    return corrupt;
  }

  public void flipBit() {
    corrupt = true;
    trace.headline("flip a bit of " + name + " in " + contents.flipBit(_ -> true).orElse("-"));
  }

  void wipe() {
    trace.headline("wipe " + name);
    contents = new MemoryDisk(dice.nextLong());
  }

  void restore(MemoryDisk backup) {
    trace.headline("restore " + name + " from a backup");
    contents = backup.copy();
  }

  /** The contents, for a process that starts now. Failures meant for its predecessor are over. */
  MemoryDisk mount() {
    failing = false;
    contents.heal();
    return contents;
  }

  void losePower() {
    contents.crash();
  }

  boolean isFailing() {
    return failing;
  }

  long workMicros() {
    long stallMicros = maxStallMs == 0 ? 0 : dice.spread(100, maxStallMs * 1000);
    return dice.between(leastMicros, 2 * leastMicros) + stallMicros;
  }
}
