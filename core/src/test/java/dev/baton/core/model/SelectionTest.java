package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SelectionTest {
  @Property
  void aStarStandsForAnyRunOfCharacters(
      @ForAll @Chars({'a', 'b', '*'}) @StringLength(max = 6) String glob,
      @ForAll @Chars({'a', 'b'}) @StringLength(max = 6) String name) {
    assertThat(selects(glob, name)).isEqualTo(name.matches(glob.replace("*", ".*")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "*a"})
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void noGlobIsSlowOrDeep(String piece) {
    assertThat(selects(piece.repeat(20) + "x", "a".repeat(249))).isFalse();
    assertThat(selects(piece.repeat(20_000) + "*x*", "a".repeat(249))).isFalse();
  }

  private static boolean selects(String glob, String name) {
    return new Selection(List.of(glob), List.of(), 0)
        .includes(name, new PartitionId(PartitionId.FIRST_USER_TOPIC, 0));
  }
}
