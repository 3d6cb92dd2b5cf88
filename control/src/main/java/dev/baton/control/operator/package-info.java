/** What operators ask for: status, moves and retirement. Any node can do all of it. */
@NullMarked
package dev.baton.control.operator;

import org.jspecify.annotations.NullMarked;
