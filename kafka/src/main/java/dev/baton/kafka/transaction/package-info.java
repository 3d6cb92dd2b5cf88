/** Takes transactional producers' requests to their coordinators, and enrols their partitions. */
@NullMarked
package dev.baton.kafka.transaction;

import org.jspecify.annotations.NullMarked;
