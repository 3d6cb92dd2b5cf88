/**
 * Keeps only the latest record of each key. A leader rewrites chunks ({@code Compaction}, {@code
 * Pass}), a second member checks them and all copy them ({@code Offers}), and one entry swaps them
 * in. So replicas keep identical bytes. The entries are in {@code state.CompactionFold}.
 */
@NullMarked
package dev.baton.core.compaction;

import org.jspecify.annotations.NullMarked;
