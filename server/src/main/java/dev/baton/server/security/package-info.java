/** Certificates and operators' credentials, from files that may change while a node runs. */
@NullMarked
package dev.baton.server.security;

import org.jspecify.annotations.NullMarked;
