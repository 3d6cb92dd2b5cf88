/** Simulated applications and operators, which show all that they see to the checks. */
@NullMarked
package dev.baton.sim.client;

import org.jspecify.annotations.NullMarked;
