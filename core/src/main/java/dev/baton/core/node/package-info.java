/** Wires the core's parts into one node. */
@NullMarked
package dev.baton.core.node;

import org.jspecify.annotations.NullMarked;
