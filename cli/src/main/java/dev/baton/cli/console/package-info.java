/** What a user reads: tables, progress, deadlines and failures. */
@NullMarked
package dev.baton.cli.console;

import org.jspecify.annotations.NullMarked;
