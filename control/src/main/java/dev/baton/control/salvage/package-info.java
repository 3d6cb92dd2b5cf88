/** Carrying on without a cluster that is lost for good. Only an operator's order gets here. */
@NullMarked
package dev.baton.control.salvage;

import org.jspecify.annotations.NullMarked;
