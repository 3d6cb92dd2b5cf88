/** What a leader does with requests, for each kind of partition. */
@NullMarked
package dev.baton.core.service;

import org.jspecify.annotations.NullMarked;
