package dev.baton.core.model;

/** How far an idempotent producer has got in one partition. */
public record ProducerPosition(long id, int epoch, int lastSequence) {}
