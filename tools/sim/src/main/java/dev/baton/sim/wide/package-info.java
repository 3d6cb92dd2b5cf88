/** One scripted run of a realm of any size, which counts what each node has to do. */
@NullMarked
package dev.baton.sim.wide;

import org.jspecify.annotations.NullMarked;
