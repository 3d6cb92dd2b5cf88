package dev.baton.sim.world;

/**
 * What a protocol loop's work costs. A step is a client's request, an envelope, or one message or
 * entry in that.
 *
 * @param sharePercent how much of a core the loop gets while it has work
 */
public record Cpu(int stepMicros, int sharePercent) {
  /** Tasks take no time. */
  public static final Cpu BOUNDLESS = new Cpu(0, 100);
}
