/** Figures for metrics and the web page, gathered in slices so that no request waits for them. */
@NullMarked
package dev.baton.control.metrics;

import org.jspecify.annotations.NullMarked;
