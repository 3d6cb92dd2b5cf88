package dev.baton.sim.check;

/** A scheduled message: a batch of one record, and the wall clock time at which it is due. */
public record Timed(Sent message, long dueMs) {}
