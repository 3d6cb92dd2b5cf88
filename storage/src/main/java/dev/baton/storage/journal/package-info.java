/** The node's one log of writes, with group commit and crash recovery. */
@NullMarked
package dev.baton.storage.journal;

import org.jspecify.annotations.NullMarked;
