/**
 * Lets several threads replicate small batches at once, while the protocol loop stays the only
 * owner of everything that partitions share. Start with {@link dev.baton.core.stripe.Stripes}.
 */
@NullMarked
package dev.baton.core.stripe;

import org.jspecify.annotations.NullMarked;
