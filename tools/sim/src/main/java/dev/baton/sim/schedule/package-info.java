/** A failing run's faults and operator steps as a file, which outlasts changes of timing. */
@NullMarked
package dev.baton.sim.schedule;

import org.jspecify.annotations.NullMarked;
