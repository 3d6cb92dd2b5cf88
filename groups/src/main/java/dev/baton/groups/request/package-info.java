/** A group request and its answer, as both the client's node and the coordinator see them. */
@NullMarked
package dev.baton.groups.request;

import org.jspecify.annotations.NullMarked;
