/**
 * The Protobuf messages that every record passes through, read and written in place. The bytes are
 * those of the schemas, so the generated classes can read them, and all rarer messages use those.
 *
 * <p>Whoever is handed a view copies what it keeps. So buffers are reused without counting
 * references, and replicating a record leaves no garbage.
 */
@NullMarked
package dev.baton.core.codec;

import org.jspecify.annotations.NullMarked;
