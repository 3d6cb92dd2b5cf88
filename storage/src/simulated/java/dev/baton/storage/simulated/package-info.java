/** What storage's tests and the simulator both compile, and the product leaves out. */
@NullMarked
package dev.baton.storage.simulated;

import org.jspecify.annotations.NullMarked;
