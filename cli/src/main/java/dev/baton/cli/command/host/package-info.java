/** The commands that run or prepare a server on this host. */
@NullMarked
package dev.baton.cli.command.host;

import org.jspecify.annotations.NullMarked;
