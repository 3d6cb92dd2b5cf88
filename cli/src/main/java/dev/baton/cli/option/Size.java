package dev.baton.cli.option;

/** The value of an option that takes a unit, as in 50MB or 2g. */
public record Size(long bytes) {}
