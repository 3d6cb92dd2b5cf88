/**
 * Keeps apart nodes that have lived through different pasts of one realm.
 *
 * <p>Nodes that all go back to snapshots look to each other like a cluster that lost power, and
 * commit on from there. What they then hold are facts of another log, with any index and version.
 * So does a recovery that never heard of some nodes. Everything else in Baton trusts a higher
 * version, so such nodes must be told apart before the first message.
 */
@NullMarked
package dev.baton.core.lineage;

import org.jspecify.annotations.NullMarked;
