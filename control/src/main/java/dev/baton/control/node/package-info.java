/** Wires the core's parts into one node. */
@NullMarked
package dev.baton.control.node;

import org.jspecify.annotations.NullMarked;
