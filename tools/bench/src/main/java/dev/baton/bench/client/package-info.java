/** The stock Kafka clients of a run, each of which reports all that it sees to the recorder. */
@NullMarked
package dev.baton.bench.client;

import org.jspecify.annotations.NullMarked;
