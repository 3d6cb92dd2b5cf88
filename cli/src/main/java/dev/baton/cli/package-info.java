/** The {@code baton} command. Subcommands are under {@code command}, and their work beside it. */
@NullMarked
package dev.baton.cli;

import org.jspecify.annotations.NullMarked;
