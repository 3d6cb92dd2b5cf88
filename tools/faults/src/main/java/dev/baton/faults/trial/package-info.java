/** One realm under checked load: faults, their aim, and the verdict. */
@NullMarked
package dev.baton.faults.trial;

import org.jspecify.annotations.NullMarked;
