/** The Kafka protocol, served over the core's {@code Broker}. */
@NullMarked
package dev.baton.kafka;

import org.jspecify.annotations.NullMarked;
