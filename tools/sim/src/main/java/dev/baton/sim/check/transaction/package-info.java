/** The invariants of transactions, on what Kafka clients sent and got, and on what nodes stored. */
@NullMarked
package dev.baton.sim.check.transaction;

import org.jspecify.annotations.NullMarked;
