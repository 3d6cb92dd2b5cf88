/** At the coordinator: committed offsets, which the data partitions store. */
@NullMarked
package dev.baton.groups.offsets;

import org.jspecify.annotations.NullMarked;
