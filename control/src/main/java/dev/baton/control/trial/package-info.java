/** One node's part in measuring a move beforehand: the load, the link and the disk. */
@NullMarked
package dev.baton.control.trial;

import org.jspecify.annotations.NullMarked;
