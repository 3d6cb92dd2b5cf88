package dev.baton.sim.fault;

/** The kinds of fault. Each storm draws its own mix of them. */
public enum Fault {
  BAD_WEATHER,
  ISOLATE_NODE,
  CUT_PAIR,
  CUT_LINK,
  SPLIT,
  STALL,
  LOSSY_LINK,
  NARROW_LINK,
  SLOW_CPU,
  RESET_CONNECTION,
  PAUSE,
  WAKE_CUT_OFF,
  CLOCK_JUMP,
  SLOW_DISK,
  FAILING_DISK,
  FULL_DISK,
  SMALL_DISK,
  KILL,
  POWER_LOSS,
  LONG_OUTAGE,
  CLUSTER_CRASH,
  REALM_CRASH,
  EMPTY_DISK,
  OLD_DISK,
  FLIPPED_BIT,
  BAD_JOURNAL,
  GARBLED_RECORD
}
