/** Moves clients off a node that no longer leads what they use. */
@NullMarked
package dev.baton.kafka.shedding;

import org.jspecify.annotations.NullMarked;
