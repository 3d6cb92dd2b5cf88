/** The commands and their options. The work itself is in the packages below. */
@NullMarked
package dev.baton.cli;

import org.jspecify.annotations.NullMarked;
