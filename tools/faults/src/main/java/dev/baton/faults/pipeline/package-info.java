/** A consume-transform-produce pipeline on stock Java clients, and the check of its output. */
@NullMarked
package dev.baton.faults.pipeline;

import org.jspecify.annotations.NullMarked;
