/** Clusters on one machine: their folders, ports and processes. */
@NullMarked
package dev.baton.cli.local;

import org.jspecify.annotations.NullMarked;
