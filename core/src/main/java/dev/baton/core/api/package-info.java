/**
 * What the core offers to the Kafka API, the group coordinator and the admin API.
 *
 * <p>Call everything on the protocol loop. Callbacks come on that loop, exactly once, and may come
 * inside the call that registered them.
 */
@NullMarked
package dev.baton.core.api;

import org.jspecify.annotations.NullMarked;
