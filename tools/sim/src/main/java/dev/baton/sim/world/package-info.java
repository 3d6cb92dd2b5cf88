/** Simulated time, wires and machines, with production nodes running on them. */
@NullMarked
package dev.baton.sim.world;

import org.jspecify.annotations.NullMarked;
