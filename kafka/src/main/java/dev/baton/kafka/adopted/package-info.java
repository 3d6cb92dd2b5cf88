/** What the port does differently while its realm adopts an Apache Kafka cluster. */
@NullMarked
package dev.baton.kafka.adopted;

import org.jspecify.annotations.NullMarked;
