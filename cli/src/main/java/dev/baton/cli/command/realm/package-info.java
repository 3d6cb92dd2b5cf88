/** The commands that operate a realm through its admin API. */
@NullMarked
package dev.baton.cli.command.realm;

import org.jspecify.annotations.NullMarked;
