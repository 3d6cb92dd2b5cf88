/**
 * Committed records: reading them wherever they are, filling the holes in a member's store, and
 * letting go of earlier legs once every member has verified its copy.
 */
@NullMarked
package dev.baton.core.history;

import org.jspecify.annotations.NullMarked;
