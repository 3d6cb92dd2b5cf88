/** Reads the files that users write, for the node, the command and the bench alike. */
@NullMarked
package dev.baton.files;

import org.jspecify.annotations.NullMarked;
