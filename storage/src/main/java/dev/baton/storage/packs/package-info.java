/** Files that many partitions share: packs, and files of references to the journal. */
@NullMarked
package dev.baton.storage.packs;

import org.jspecify.annotations.NullMarked;
