/** Authorization: the one layer that every request passes before its handler sees it. */
@NullMarked
package dev.baton.kafka.access;

import org.jspecify.annotations.NullMarked;
