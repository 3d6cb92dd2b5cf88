/** Client sockets, their limits, and the passage of requests to the protocol loop and back. */
@NullMarked
package dev.baton.kafka.wire;

import org.jspecify.annotations.NullMarked;
