/** Handles all requests about consumer groups and their offsets. */
@NullMarked
package dev.baton.kafka.group;

import org.jspecify.annotations.NullMarked;
