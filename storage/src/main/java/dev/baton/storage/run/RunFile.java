package dev.baton.storage.run;

/**
 * A segment or a pack.
 *
 * @param number unique in the store; where two files hold an offset, the higher number is believed
 * @param indexName the file that holds the indexes of its runs, which may be the same one
 */
public record RunFile(long number, String name, String indexName) {}
