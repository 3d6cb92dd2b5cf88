/** Values that every part of Baton shares. */
@NullMarked
package dev.baton.core.model;

import org.jspecify.annotations.NullMarked;
