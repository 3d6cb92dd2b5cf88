/**
 * Replication: Raft's rules within a leg of fixed members, and the seal that leads to the next.
 *
 * <p>A node has one {@link dev.baton.core.leg.Replica} for each partition that needs it, with one
 * log that runs through all the legs. Whether it is a member or a shadow follows from its state.
 */
@NullMarked
package dev.baton.core.leg;

import org.jspecify.annotations.NullMarked;
