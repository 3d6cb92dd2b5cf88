/** Founds a cluster, and takes each node from its start until it serves. */
@NullMarked
package dev.baton.control.lifecycle;

import org.jspecify.annotations.NullMarked;
