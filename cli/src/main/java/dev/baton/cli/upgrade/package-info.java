/** Drives a rolling upgrade: the realm decides each step, and this side restarts the nodes. */
@NullMarked
package dev.baton.cli.upgrade;

import org.jspecify.annotations.NullMarked;
