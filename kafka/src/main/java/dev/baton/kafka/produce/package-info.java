/** Producer ids, and the checking and writing of record batches. */
@NullMarked
package dev.baton.kafka.produce;

import org.jspecify.annotations.NullMarked;
