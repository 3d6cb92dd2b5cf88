/** Compaction's work on Kafka's record batches: mapping their keys, and rewriting them. */
@NullMarked
package dev.baton.kafka.cleaner;

import org.jspecify.annotations.NullMarked;
