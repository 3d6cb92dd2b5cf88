/** Connections, their limits, and the passage of requests to their handlers and back. */
@NullMarked
package dev.baton.kafka.wire;

import org.jspecify.annotations.NullMarked;
