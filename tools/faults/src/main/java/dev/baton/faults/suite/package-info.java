/** What to break and when: named scenarios, random rounds and timed failovers. */
@NullMarked
package dev.baton.faults.suite;

import org.jspecify.annotations.NullMarked;
