/** The store format with a few large, immutable, compressed files. */
@NullMarked
package dev.baton.storage.packs;

import org.jspecify.annotations.NullMarked;
