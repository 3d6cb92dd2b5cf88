/** The invariants, one to a class. They know the promises, and nothing of how they are kept. */
@NullMarked
package dev.baton.sim.check;

import org.jspecify.annotations.NullMarked;
