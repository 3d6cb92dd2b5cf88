package dev.baton.server.admin;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.baton.core.api.Operator.MoveRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of requests and answers, beside the core's own status records. */
public final class Bodies {
  /** The answer to a change, and to any request that failed. */
  public record Outcome(String status, String reason) {}

  /** A request to retire a cluster. */
  public record Retire(@Nullable String cluster) {
    String checked() {
      return required("cluster", cluster);
    }
  }

  /** A {@link MoveRequest} as it arrives, with any field left out. */
  record StartMove(
      @Nullable String from,
      @Nullable String to,
      @Nullable List<String> topics,
      int handoffsPerSecond,
      long copyBytesPerSecond) {

    MoveRequest checked() {
      if (handoffsPerSecond < 0 || copyBytesPerSecond < 0) {
        throw new IllegalArgumentException(
            "handoffsPerSecond and copyBytesPerSecond cannot be negative");
      }
      List<String> selection = Objects.requireNonNullElse(topics, List.of());
      selection.forEach(topic -> required("a name in topics", topic));
      return new MoveRequest(
          required("from", from),
          required("to", to),
          selection,
          handoffsPerSecond,
          copyBytesPerSecond);
    }
  }

  private static final String NOT_AN_OBJECT = "the body must be one JSON object";

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  private Bodies() {}

  public static byte[] write(Object body) {
    try {
      return JSON.writeValueAsBytes(body);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses an unknown field: to ignore a misspelt "topics" would move everything. */
  static <T> T readRequest(byte[] json, Class<T> type) throws IOException {
    return present(JSON.readValue(json, type));
  }

  /** Ignores an unknown field, which a newer node may send. */
  public static <T> T readAnswer(byte[] json, Class<T> type) throws IOException {
    return present(
        JSON.readerFor(type)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .<T>readValue(json));
  }

  /** Says what is wrong with a request's body, in the API's words and not in Jackson's. */
  static String describe(Exception failure) {
    return switch (failure) {
      case UnrecognizedPropertyException e -> "unknown field '" + e.getPropertyName() + "'";
      case JsonMappingException e when e.getPath().isEmpty() -> NOT_AN_OBJECT;
      case JsonMappingException e -> e.getPath().getFirst().getFieldName() + " has a wrong value";
      case JsonProcessingException e -> "the body is not JSON: " + e.getOriginalMessage();
      default -> String.valueOf(failure.getMessage());
    };
  }

  private static <T> T present(@Nullable T body) throws IOException {
    if (body == null) {
      throw new IOException(NOT_AN_OBJECT);
    }
    return body;
  }

  private static String required(String field, @Nullable String value) {
    if (value == null || value.isEmpty()) {
      throw new IllegalArgumentException(field + " is missing");
    }
    return value;
  }
}
