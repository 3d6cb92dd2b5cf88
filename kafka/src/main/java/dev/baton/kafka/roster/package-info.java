/** Which clients this node has seen, for operators and for the checks before a planned step. */
@NullMarked
package dev.baton.kafka.roster;

import org.jspecify.annotations.NullMarked;
