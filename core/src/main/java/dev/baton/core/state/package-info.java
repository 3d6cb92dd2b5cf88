/**
 * A partition's state: a deterministic fold of its committed entries. The same fold serves leaders,
 * followers, shadows and recovery.
 */
@NullMarked
package dev.baton.core.state;

import org.jspecify.annotations.NullMarked;
