/**
 * Flow control for entries. A node returns credit for what it has been fed once that is synced, and
 * no faster than its store keeps up ({@link dev.baton.core.flow.Intake}). Each feeder, the node's
 * own leaders included, has only so much unreturned ({@link dev.baton.core.flow.Credit}). Safety
 * never depends on it. See journal/credit.md.
 */
@NullMarked
package dev.baton.core.flow;

import org.jspecify.annotations.NullMarked;
