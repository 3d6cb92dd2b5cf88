/**
 * Deciding where partitions should be. Plans record only intent, and each partition's own log
 * carries them out, so resuming after any crash is the same loop as starting.
 */
@NullMarked
package dev.baton.control.controller;

import org.jspecify.annotations.NullMarked;
