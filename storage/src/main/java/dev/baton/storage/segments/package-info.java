/** The store format with a series of append-only files for each partition. */
@NullMarked
package dev.baton.storage.segments;

import org.jspecify.annotations.NullMarked;
