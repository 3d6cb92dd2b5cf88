/** Finds out what a Kafka cluster holds, and what of that Baton cannot carry safely. */
@NullMarked
package dev.baton.adopt.survey;

import org.jspecify.annotations.NullMarked;
