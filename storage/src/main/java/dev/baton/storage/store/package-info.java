/** The record store's logic, which is the same over either format. */
@NullMarked
package dev.baton.storage.store;

import org.jspecify.annotations.NullMarked;
