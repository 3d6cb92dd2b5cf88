/** Chooses the nodes that keep and lead each partition inside one cluster. */
@NullMarked
package dev.baton.control.placement;

import org.jspecify.annotations.NullMarked;
