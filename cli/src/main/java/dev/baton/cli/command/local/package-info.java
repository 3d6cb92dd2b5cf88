/** The commands that run a whole realm on this machine. */
@NullMarked
package dev.baton.cli.command.local;

import org.jspecify.annotations.NullMarked;
