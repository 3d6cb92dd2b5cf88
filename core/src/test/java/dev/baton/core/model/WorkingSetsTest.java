package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WorkingSetsTest {
  private record Part(@Hot @Nullable Object hot, Object cold) {}

  @Test
  void followsMarkedFieldsThroughListsAndLambdasAndNoOthers() {
    var last = new Part(null, "cold");
    Supplier<Part> lambda = () -> last;
    var list = List.of(lambda);
    var root = new Part(list, new Part("behind a cold field", "cold"));

    assertThat(WorkingSets.of(root)).containsExactly(root, list, lambda, last);
  }

  @Test
  void takesTheArraysOfAMapButNotItsValues() {
    var rows = new Long2ObjectHashMap<String>();
    rows.put(1, "row");

    assertThat(WorkingSets.of(rows))
        .hasAtLeastOneElementOfType(long[].class)
        .hasAtLeastOneElementOfType(Object[].class)
        .doesNotContain("row");
  }
}
