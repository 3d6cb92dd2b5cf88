/** The {@code baton bench} command and its flags. The work itself is in the packages below. */
@NullMarked
package dev.baton.bench;

import org.jspecify.annotations.NullMarked;
