/** A model of Apache Kafka that a realm adopts as a client, with the clients and checks of that. */
@NullMarked
package dev.baton.sim.adoption;

import org.jspecify.annotations.NullMarked;
