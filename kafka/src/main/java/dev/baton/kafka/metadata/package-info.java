/** What clients ask in order to find their way. */
@NullMarked
package dev.baton.kafka.metadata;

import org.jspecify.annotations.NullMarked;
