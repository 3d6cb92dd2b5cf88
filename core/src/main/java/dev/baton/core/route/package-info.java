/** Where the other nodes say that partitions are. A route is a hint of where to ask. */
@NullMarked
package dev.baton.core.route;

import org.jspecify.annotations.NullMarked;
