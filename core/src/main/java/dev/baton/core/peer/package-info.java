/**
 * The other nodes: who they are, whether they can be reached, and where they say partitions are.
 */
@NullMarked
package dev.baton.core.peer;

import org.jspecify.annotations.NullMarked;
