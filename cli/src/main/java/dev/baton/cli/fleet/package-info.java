/**
 * Realms on many hosts. Every step runs on one host, and the operator carries files between them.
 */
@NullMarked
package dev.baton.cli.fleet;

import org.jspecify.annotations.NullMarked;
