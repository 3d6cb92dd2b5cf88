/** Machines whose cores, disks and networks are finite, and a record of what uses them. */
@NullMarked
package dev.baton.sim.hardware;

import org.jspecify.annotations.NullMarked;
