package dev.baton.server.admin;

import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Records as JSON. Jackson's "jr" edition does it, because a fresh JVM loads it in under half the
 * time that its databind edition takes.
 */
public final class Bodies {
  /** The answer to a change, and to any request that failed. */
  public record Outcome(String status, String reason) {}

  /** A request to retire a cluster. */
  public record Retire(String cluster) {}

  private static final JSON RECORDS =
      JSON.builder().enable(JSON.Feature.WRITE_RECORD_FIELDS_IN_DECLARATION_ORDER).build();

  private Bodies() {}

  public static byte[] write(Record body) {
    try {
      return RECORDS.asBytes(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ignores an unknown field, which a newer node may send. */
  public static <T extends Record> T readAnswer(byte[] json, Class<T> type) throws IOException {
    T answer = RECORDS.beanFrom(type, json);
    if (answer == null) {
      throw new IOException("the answer is null");
    }
    return answer;
  }
}
