/**
 * Consumer groups: what the Kafka API and the node plug in. All of it runs on the protocol loop.
 */
@NullMarked
package dev.baton.groups;

import org.jspecify.annotations.NullMarked;
