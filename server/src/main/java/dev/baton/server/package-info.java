/** One node as a process, and the client of its admin API. */
@NullMarked
package dev.baton.server;

import org.jspecify.annotations.NullMarked;
