/** What storage is given by the server or the simulator: threads, delays and limits. */
@NullMarked
package dev.baton.storage.host;

import org.jspecify.annotations.NullMarked;
