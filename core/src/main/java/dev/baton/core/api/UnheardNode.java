package dev.baton.core.api;

import org.jspecify.annotations.Nullable;

/**
 * A process that {@code abandon} or {@code recover} takes for dead. To the nodes a cut looks the
 * same, and behind one it would go on acknowledging writes that are then lost. So they act only on
 * the operator's word that it is stopped.
 *
 * @param admin where it would answer
 * @param peer where other nodes reach it. Releases before 0.8.0 do not say
 * @param successor the other admin address that its replacement advertises, if it has one. The two
 *     may be names of one port
 */
public record UnheardNode(
    int id, String admin, @Nullable String peer, @Nullable String successor) {}
