/** On the client's node: finding a group's coordinator, and carrying requests to it in order. */
@NullMarked
package dev.baton.groups.routing;

import org.jspecify.annotations.NullMarked;
