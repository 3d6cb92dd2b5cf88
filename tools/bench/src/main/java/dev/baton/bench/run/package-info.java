/** Running a load, in this process or in workers. It starts at {@code Bench}. */
@NullMarked
package dev.baton.bench.run;

import org.jspecify.annotations.NullMarked;
