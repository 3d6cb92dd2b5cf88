/** What stands at a retired cluster's addresses, for clients that come late. */
@NullMarked
package dev.baton.server.signpost;

import org.jspecify.annotations.NullMarked;
