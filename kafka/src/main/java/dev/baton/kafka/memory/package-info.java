/** What clients may cost a node, and the budgets of memory and connections that they share. */
@NullMarked
package dev.baton.kafka.memory;

import org.jspecify.annotations.NullMarked;
