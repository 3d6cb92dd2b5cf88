/** Runs a whole realm under one seed: a storm of faults, then a calm in which it must recover. */
@NullMarked
package dev.baton.sim;

import org.jspecify.annotations.NullMarked;
