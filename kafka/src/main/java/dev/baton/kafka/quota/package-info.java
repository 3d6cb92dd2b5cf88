/** Kafka's client quotas: what operators have set, and what each tenant has used of it. */
@NullMarked
package dev.baton.kafka.quota;

import org.jspecify.annotations.NullMarked;
