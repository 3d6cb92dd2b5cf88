/** What both store formats are made of: runs of checksummed blocks, with a sparse index. */
@NullMarked
package dev.baton.storage.run;

import org.jspecify.annotations.NullMarked;
