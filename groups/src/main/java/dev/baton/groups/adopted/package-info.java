/** How a shard takes over the groups of an Apache Kafka cluster that its realm adopts. */
@NullMarked
package dev.baton.groups.adopted;

import org.jspecify.annotations.NullMarked;
