/** The record of a run, and the checks that hold it against the promises as it grows. */
@NullMarked
package dev.baton.bench.check;

import org.jspecify.annotations.NullMarked;
