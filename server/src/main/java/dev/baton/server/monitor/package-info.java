/** What operators see of a node: its log, its metrics and its web page. */
@NullMarked
package dev.baton.server.monitor;

import org.jspecify.annotations.NullMarked;
