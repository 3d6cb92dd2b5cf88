package dev.baton.server.admin;

import com.fasterxml.jackson.jr.ob.JSON;
import dev.baton.core.api.Operator.Risk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Records as JSON. Jackson's "jr" edition does it, because a fresh JVM loads it in under half the
 * time that its databind edition takes.
 */
public final class Bodies {
  /** The answer to a change, and to any request that failed. */
  public record Outcome(String status, String reason) {}

  /** A request to retire a cluster. */
  public record Retire(String cluster, List<Risk> accept) {}

  /** Whether a realm that this founds creates topics when clients first name them. */
  public record Init(boolean autoCreateTopics) {}

  public record Adopt(Map<String, String> adopt) {}

  /** A request that has no terms but the checks that it overrides. */
  public record Acceptance(List<Risk> accept) {}

  /** A field that has one of these values means what it would if it were left out. */
  static final Set<Object> UNSET = Set.of(0, false, "", List.of());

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

  /** Leaves out the fields that are not set, since an older node refuses any that it lacks. */
  public static byte[] writeSetFields(Record request) {
    try {
      Map<String, Object> fields = new LinkedHashMap<>(RECORDS.mapFrom(write(request)));
      fields.values().removeAll(UNSET);
      return RECORDS.asBytes(fields);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same request, but that it does not accept harm to clients. Empty if it never did. */
  public static Optional<byte[]> withoutClientsAccepted(byte[] request) {
    try {
      Map<String, Object> fields =
          new LinkedHashMap<>(request.length == 0 ? Map.of() : RECORDS.mapFrom(request));
      if (!(fields.get("accept") instanceof List<?> risks && risks.contains(Risk.CLIENTS.name()))) {
        return Optional.empty();
      }
      fields.put("accept", risks.stream().filter(it -> !it.equals(Risk.CLIENTS.name())).toList());
      fields.values().removeAll(UNSET);
      return Optional.of(RECORDS.asBytes(fields));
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
