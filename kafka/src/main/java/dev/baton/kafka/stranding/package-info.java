/** Notices clients that cannot reach the cluster to which they were sent, and serves them still. */
@NullMarked
package dev.baton.kafka.stranding;

import org.jspecify.annotations.NullMarked;
