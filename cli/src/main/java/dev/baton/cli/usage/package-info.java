/** What nodes and their hosts use in each second of a run, and the tables that sum it up. */
@NullMarked
package dev.baton.cli.usage;

import org.jspecify.annotations.NullMarked;
