/** At the coordinator: transactional ids, and the decisions that end their transactions. */
@NullMarked
package dev.baton.groups.transactions;

import org.jspecify.annotations.NullMarked;
