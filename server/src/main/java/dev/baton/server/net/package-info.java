/** Event loops, sockets and addresses, which every listener shares. */
@NullMarked
package dev.baton.server.net;

import org.jspecify.annotations.NullMarked;
