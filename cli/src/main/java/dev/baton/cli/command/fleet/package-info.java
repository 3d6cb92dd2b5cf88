/** The commands that run and load clusters on many hosts. */
@NullMarked
package dev.baton.cli.command.fleet;

import org.jspecify.annotations.NullMarked;
