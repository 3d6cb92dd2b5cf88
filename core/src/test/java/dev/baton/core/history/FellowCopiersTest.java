package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class FellowCopiersTest {
  private final FellowCopiers fellows = new FellowCopiers();

  @Test
  void thoseThatGoOnTakeWhatAnotherLeavesInProportion() {
    assertThat(fellows.adjust(100, true, Map.of(2, 300L, 3, 400L))).isEqualTo(100);

    assertThat(fellows.adjust(100, true, Map.of(2, 300L))).isEqualTo(200);
    assertThat(fellows.adjust(200, true, Map.of(2, 600L))).isEqualTo(200);
  }

  @Test
  void oneThatBeginsTakesAnEqualShareAtMostAndTheOthersGiveIt() {
    assertThat(fellows.adjust(900, true, Map.of(2, 800L))).isEqualTo(400);

    assertThat(fellows.adjust(400, true, Map.of(2, 400L, 3, 200L))).isEqualTo(300);
  }

  @Test
  void manyThatBeginAtOnceLeaveAnEqualShare() {
    assertThat(fellows.adjust(800, true, Map.of())).isEqualTo(800);

    assertThat(fellows.adjust(800, true, Map.of(2, 400L, 3, 400L, 4, 400L))).isEqualTo(200);
  }

  @Test
  void aNodeWithNothingToCopyTakesNothing() {
    assertThat(fellows.adjust(100, false, Map.of(2, 300L))).isEqualTo(100);

    assertThat(fellows.adjust(100, false, Map.of())).isEqualTo(100);
  }
}
