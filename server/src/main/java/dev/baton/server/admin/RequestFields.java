package dev.baton.server.admin;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.jr.ob.JSON;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A request's body, read strictly: to ignore a misspelt "topics" would move everything. Every
 * mistake is an {@link IllegalArgumentException} that names it.
 */
final class RequestFields {
  private final Map<String, Object> fields;

  RequestFields(byte[] json, String... known) {
    fields = parse(json);
    for (String name : fields.keySet()) {
      require(List.of(known).contains(name), "unknown field '" + name + "'");
    }
  }

  String name(String field) {
    require(fields.containsKey(field), field + " is missing");
    return name(fields.get(field), field + " must be a name");
  }

  /** None, if the field is left out. */
  List<String> names(String field) {
    String rule = field + " must be an array of names";
    if (fields.getOrDefault(field, List.of()) instanceof List<?> items) {
      return items.stream().map(item -> name(item, rule)).toList();
    }
    throw new IllegalArgumentException(rule);
  }

  /** Zero, if the field is left out. */
  long count(String field, long max) {
    long count =
        switch (fields.getOrDefault(field, 0)) {
          case Integer number -> number;
          case Long number -> number;
          case null, default -> -1;
        };
    require(count >= 0 && count <= max, field + " must be a whole number from 0 to " + max);
    return count;
  }

  /** False, if the field is left out. */
  boolean flag(String field) {
    if (fields.getOrDefault(field, false) instanceof Boolean flag) {
      return flag;
    }
    throw new IllegalArgumentException(field + " must be true or false");
  }

  /** From one to {@code max} node ids. */
  List<Integer> ids(String field, int max) {
    if (fields.get(field) instanceof List<?> items
        && !items.isEmpty()
        && items.size() <= max
        && items.stream().allMatch(Integer.class::isInstance)) {
      return items.stream().map(Integer.class::cast).distinct().toList();
    }
    throw new IllegalArgumentException(field + " must be an array of 1 to " + max + " node ids");
  }

  /** None, if the field is left out. */
  List<Integer> ids(String field) {
    if (fields.getOrDefault(field, List.of()) instanceof List<?> items
        && items.stream().allMatch(Integer.class::isInstance)) {
      return items.stream().map(Integer.class::cast).toList();
    }
    throw new IllegalArgumentException(field + " must be an array of node ids");
  }

  /** Empty, if the field is left out. */
  String text(String field) {
    if (fields.getOrDefault(field, "") instanceof String text) {
      return text;
    }
    throw new IllegalArgumentException(field + " must be text");
  }

  /** An object whose values are all text, unless the field is left out. */
  Optional<Map<String, String>> texts(String field) {
    if (!fields.containsKey(field)) {
      return Optional.empty();
    }
    if (fields.get(field) instanceof Map<?, ?> given
        && given.values().stream().allMatch(String.class::isInstance)) {
      var texts = new HashMap<String, String>();
      given.forEach((key, value) -> texts.put((String) key, (String) value));
      return Optional.of(texts);
    }
    throw new IllegalArgumentException(field + " must be an object whose values are text");
  }

  private static String name(@Nullable Object value, String rule) {
    if (value instanceof String text && !text.isEmpty()) {
      return text;
    }
    throw new IllegalArgumentException(rule);
  }

  private static Map<String, Object> parse(byte[] json) {
    String rule = "the body must be one JSON object";
    try (JsonParser parser = JSON.std.createParser(json)) {
      require(parser.nextToken() == JsonToken.START_OBJECT, rule);
      Map<String, Object> fields = JSON.std.mapFrom(parser);
      require(parser.nextToken() == null, rule);
      return fields;
    } catch (IOException e) {
      String cause = e instanceof JsonProcessingException bad ? bad.getOriginalMessage() : "" + e;
      throw new IllegalArgumentException("the body is not JSON: " + cause, e);
    }
  }

  private static void require(boolean holds, String mistake) {
    if (!holds) {
      throw new IllegalArgumentException(mistake);
    }
  }
}
