/** The options that several commands share. */
@NullMarked
package dev.baton.cli.option;

import org.jspecify.annotations.NullMarked;
