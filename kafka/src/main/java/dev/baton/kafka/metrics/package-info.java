/** What the Kafka port counts for the node's metrics. */
@NullMarked
package dev.baton.kafka.metrics;

import org.jspecify.annotations.NullMarked;
