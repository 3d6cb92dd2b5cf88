/** Draining, removing and upgrading nodes, as an operator asks for it. */
@NullMarked
package dev.baton.control.maintenance;

import org.jspecify.annotations.NullMarked;
