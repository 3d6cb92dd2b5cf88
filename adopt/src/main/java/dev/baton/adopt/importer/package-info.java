/**
 * A partition's side of adopting Kafka, at its Baton leader: copying Kafka's log, taking over the
 * writes, and giving them back. All of it runs on the protocol loop.
 */
@NullMarked
package dev.baton.adopt.importer;

import org.jspecify.annotations.NullMarked;
