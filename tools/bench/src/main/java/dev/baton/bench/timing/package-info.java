/** How long messages and commits waited, and what went wrong for clients meanwhile. */
@NullMarked
package dev.baton.bench.timing;

import org.jspecify.annotations.NullMarked;
