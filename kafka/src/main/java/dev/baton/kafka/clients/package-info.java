/** What Baton knows of client libraries, and what each connection has shown of its own. */
@NullMarked
package dev.baton.kafka.clients;

import org.jspecify.annotations.NullMarked;
