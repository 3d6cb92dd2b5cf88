/** Files and folders. All of storage's I/O goes through here. */
@NullMarked
package dev.baton.storage.disk;

import org.jspecify.annotations.NullMarked;
