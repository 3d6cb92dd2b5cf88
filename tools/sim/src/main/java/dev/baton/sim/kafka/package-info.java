/** Simulated applications that speak Kafka's protocol to the nodes' real Kafka ports. */
@NullMarked
package dev.baton.sim.kafka;

import org.jspecify.annotations.NullMarked;
