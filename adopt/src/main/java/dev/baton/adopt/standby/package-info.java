/** Serves Kafka's brokers as followers of adopted partitions, so that those can go back. */
@NullMarked
package dev.baton.adopt.standby;

import org.jspecify.annotations.NullMarked;
