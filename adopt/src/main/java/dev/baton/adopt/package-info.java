/** Takes over a live Apache Kafka cluster, whose controller sees Baton's nodes as brokers. */
@NullMarked
package dev.baton.adopt;

import org.jspecify.annotations.NullMarked;
