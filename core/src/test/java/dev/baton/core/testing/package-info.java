/** The fakes and samples that the core's unit tests share. */
@NullMarked
package dev.baton.core.testing;

import org.jspecify.annotations.NullMarked;
