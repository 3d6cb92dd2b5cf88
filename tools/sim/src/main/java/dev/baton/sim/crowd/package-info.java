/** Many producers and consumers that behave as Kafka's Java client does, and their checks. */
@NullMarked
package dev.baton.sim.crowd;

import org.jspecify.annotations.NullMarked;
