/** Brings partitions from another cluster to this one, at a pace that live traffic allows. */
@NullMarked
package dev.baton.control.move;

import org.jspecify.annotations.NullMarked;
