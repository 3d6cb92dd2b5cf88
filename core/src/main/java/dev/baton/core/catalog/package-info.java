/** This node's copies of the catalog and of control, and the way to change the originals. */
@NullMarked
package dev.baton.core.catalog;

import org.jspecify.annotations.NullMarked;
