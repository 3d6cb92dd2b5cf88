package dev.baton.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterContainer;

class RepeatableSeedsTest {
  private static final int TRIES = 20;
  private static final List<Long> FIRST = new ArrayList<>();
  private static final List<Long> SECOND = new ArrayList<>();

  @Property(tries = TRIES)
  void oneProperty(@ForAll long value) {
    FIRST.add(value);
  }

  @Property(tries = TRIES)
  void anotherLikeIt(@ForAll long value) {
    SECOND.add(value);
  }

  @AfterContainer
  static void bothTriedTheSameCases() {
    assertThat(FIRST).hasSize(TRIES).isEqualTo(SECOND);
  }
}
