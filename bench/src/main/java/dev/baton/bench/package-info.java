/** The bench's public face: describe a load, run it, and read the report. */
@NullMarked
package dev.baton.bench;

import org.jspecify.annotations.NullMarked;
