/**
 * Thousands of Kafka clients on one thread. They speak the protocol directly, follow the stock Java
 * client's rules, and report to the same recorder as stock clients.
 */
@NullMarked
package dev.baton.bench.light;

import org.jspecify.annotations.NullMarked;
