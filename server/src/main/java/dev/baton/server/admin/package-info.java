/** The admin API: JSON over HTTP, on both ends. */
@NullMarked
package dev.baton.server.admin;

import org.jspecify.annotations.NullMarked;
