/**
 * The realm's clients, put together from what each node has seen, and the steps that would harm
 * them.
 */
@NullMarked
package dev.baton.control.clients;

import org.jspecify.annotations.NullMarked;
