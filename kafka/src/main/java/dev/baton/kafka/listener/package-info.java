/** What each of a node's Kafka listeners asks of its clients. */
@NullMarked
package dev.baton.kafka.listener;

import org.jspecify.annotations.NullMarked;
