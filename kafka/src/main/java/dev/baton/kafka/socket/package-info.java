/**
 * Clients' sockets, with TLS. They use Netty's event loops and system calls, but not its channels,
 * each of which is some twenty objects that a request finds cold. See journal/client-sockets.md.
 */
@NullMarked
package dev.baton.kafka.socket;

import org.jspecify.annotations.NullMarked;
