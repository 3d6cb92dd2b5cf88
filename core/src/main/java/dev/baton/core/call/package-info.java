/** Gets a request to a partition's leader, wherever that is and however it changes meanwhile. */
@NullMarked
package dev.baton.core.call;

import org.jspecify.annotations.NullMarked;
