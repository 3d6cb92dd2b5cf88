/**
 * The {@code baton} command. Its subcommands are under {@code command}, and the work they do beside
 * it.
 */
@NullMarked
package dev.baton.cli;

import org.jspecify.annotations.NullMarked;
