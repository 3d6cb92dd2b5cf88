/**
 * What the core needs from its host. The server supplies real devices, and the simulator fake ones.
 *
 * <p>The core runs on one thread, the protocol loop. It calls every port from that thread, and
 * every callback must come on that thread. Unless a method says otherwise, a callback never runs
 * inside the call that registered it.
 */
@NullMarked
package dev.baton.core.port;

import org.jspecify.annotations.NullMarked;
