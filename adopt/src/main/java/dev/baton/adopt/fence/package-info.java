/** Keeps others' writes and groups off a Kafka that Baton is a client of. */
@NullMarked
package dev.baton.adopt.fence;

import org.jspecify.annotations.NullMarked;
