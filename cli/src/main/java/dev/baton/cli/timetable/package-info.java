/**
 * A move and an upgrade under load, on many hosts, with nobody typing. Each host plays its own
 * part, and takes its cues from the clock and the realm's metrics. Hosts send each other nothing.
 */
@NullMarked
package dev.baton.cli.timetable;

import org.jspecify.annotations.NullMarked;
