/** Chooses what goes wrong, and when. */
@NullMarked
package dev.baton.sim.fault;

import org.jspecify.annotations.NullMarked;
