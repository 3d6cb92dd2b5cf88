/** Topics, brokers and leaders in Kafka's terms. */
@NullMarked
package dev.baton.kafka.routing;

import org.jspecify.annotations.NullMarked;
