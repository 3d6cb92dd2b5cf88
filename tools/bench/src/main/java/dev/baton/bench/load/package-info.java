/** What a run's clients do, and how that is divided among processes. */
@NullMarked
package dev.baton.bench.load;

import org.jspecify.annotations.NullMarked;
