/** Operating a realm through its admin API: asking, waiting, and wording the answers. */
@NullMarked
package dev.baton.cli.operate;

import org.jspecify.annotations.NullMarked;
