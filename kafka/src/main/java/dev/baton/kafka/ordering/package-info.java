/** Keeps the batches of non-idempotent producers in order while their partitions change leader. */
@NullMarked
package dev.baton.kafka.ordering;

import org.jspecify.annotations.NullMarked;
