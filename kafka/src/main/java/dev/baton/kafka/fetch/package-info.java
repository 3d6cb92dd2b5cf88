/** Reading: long polls, fetch sessions and offset look-ups. */
@NullMarked
package dev.baton.kafka.fetch;

import org.jspecify.annotations.NullMarked;
