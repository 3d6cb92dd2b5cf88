/** The training run, which leaves the JVM's ahead-of-time caches for a build. */
@NullMarked
package dev.baton.cli.training;

import org.jspecify.annotations.NullMarked;
