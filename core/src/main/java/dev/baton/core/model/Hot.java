package dev.baton.core.model;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a field whose object belongs to one partition, and is read for each of its batches. It is
 * then part of the {@link WorkingSets working set}. A wrong or missing mark costs only time.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.FIELD)
public @interface Hot {}
