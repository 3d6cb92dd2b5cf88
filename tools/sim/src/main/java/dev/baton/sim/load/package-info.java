/** Runs of a realm under a steady load on finite hardware, which tell why writes waited. */
@NullMarked
package dev.baton.sim.load;

import org.jspecify.annotations.NullMarked;
