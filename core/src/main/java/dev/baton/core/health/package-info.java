/** Whether this node and its peers keep up with their work. */
@NullMarked
package dev.baton.core.health;

import org.jspecify.annotations.NullMarked;
