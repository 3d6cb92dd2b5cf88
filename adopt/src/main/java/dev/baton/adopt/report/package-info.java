/** Compares what Baton holds of an adopted partition with the copy that Kafka keeps. */
@NullMarked
package dev.baton.adopt.report;

import org.jspecify.annotations.NullMarked;
