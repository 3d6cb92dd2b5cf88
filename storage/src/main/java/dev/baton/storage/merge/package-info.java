/** The {@code packs} format: packs that are merged in the background, and segments for history. */
@NullMarked
package dev.baton.storage.merge;

import org.jspecify.annotations.NullMarked;
