/** Real nodes, and the means to break their processes, links and disks. */
@NullMarked
package dev.baton.faults.rig;

import org.jspecify.annotations.NullMarked;
