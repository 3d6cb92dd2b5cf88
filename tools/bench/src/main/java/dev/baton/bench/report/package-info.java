/** What a run found: merged from its shares, judged, and put into words. */
@NullMarked
package dev.baton.bench.report;

import org.jspecify.annotations.NullMarked;
