/** Talks to the Kafka cluster that is being adopted, and follows its metadata log. */
@NullMarked
package dev.baton.adopt.link;

import org.jspecify.annotations.NullMarked;
