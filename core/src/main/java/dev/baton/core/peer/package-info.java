/** The other nodes: who they are, and the links that reach them. */
@NullMarked
package dev.baton.core.peer;

import org.jspecify.annotations.NullMarked;
