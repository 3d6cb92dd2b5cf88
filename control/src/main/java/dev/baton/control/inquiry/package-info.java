/** Asking other nodes what they hold: counts for a move, and inspections of stored records. */
@NullMarked
package dev.baton.control.inquiry;

import org.jspecify.annotations.NullMarked;
