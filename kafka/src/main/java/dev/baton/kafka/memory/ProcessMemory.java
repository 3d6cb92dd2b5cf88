package dev.baton.kafka.memory;

import dev.baton.core.model.MemoryPlan;

/** The plan of this process's heap. The core is given one, as a simulated node has its own. */
public final class ProcessMemory {
  public static final MemoryPlan PLAN = new MemoryPlan(Runtime.getRuntime().maxMemory());

  private ProcessMemory() {}
}
