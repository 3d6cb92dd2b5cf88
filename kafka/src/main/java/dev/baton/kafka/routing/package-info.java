/** Topics, brokers and leaders in Kafka's terms. For the protocol loop only. */
@NullMarked
package dev.baton.kafka.routing;

import org.jspecify.annotations.NullMarked;
