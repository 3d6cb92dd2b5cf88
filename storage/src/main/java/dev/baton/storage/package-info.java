/** Opens a node's data folder, and gives its journal and its record store. */
@NullMarked
package dev.baton.storage;

import org.jspecify.annotations.NullMarked;
