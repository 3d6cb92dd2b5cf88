package dev.baton.cli;

/** The value of an option that takes a unit, as in 50MB or 2g. */
record Size(long bytes) {}
