/** Speaks for Baton's nodes at Kafka's controller, and copies its metadata to the catalog. */
@NullMarked
package dev.baton.adopt.envoy;

import org.jspecify.annotations.NullMarked;
