/** At the coordinator: membership, on Kafka's coordinator classes and the shard's log. */
@NullMarked
package dev.baton.groups.shard;

import org.jspecify.annotations.NullMarked;
