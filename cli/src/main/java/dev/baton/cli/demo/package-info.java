/** The demo: a whole move under a checked load, on this machine. */
@NullMarked
package dev.baton.cli.demo;

import org.jspecify.annotations.NullMarked;
