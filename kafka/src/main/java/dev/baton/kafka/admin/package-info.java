/** Topics, their configs, and the deletion of records. */
@NullMarked
package dev.baton.kafka.admin;

import org.jspecify.annotations.NullMarked;
