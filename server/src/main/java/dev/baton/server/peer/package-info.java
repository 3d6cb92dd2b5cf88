/** Carries envelopes between nodes over TCP. */
@NullMarked
package dev.baton.server.peer;

import org.jspecify.annotations.NullMarked;
