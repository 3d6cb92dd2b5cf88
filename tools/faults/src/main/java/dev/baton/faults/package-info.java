/** The command line of the fault suite. */
@NullMarked
package dev.baton.faults;

import org.jspecify.annotations.NullMarked;
