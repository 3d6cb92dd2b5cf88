/** How a client loop uses the broker, which belongs to the protocol loop. */
@NullMarked
package dev.baton.kafka.mirror;

import org.jspecify.annotations.NullMarked;
