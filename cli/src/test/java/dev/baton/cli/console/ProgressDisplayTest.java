package dev.baton.cli.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class ProgressDisplayTest {
  @Test
  void plainOutputHasNoEscapesOrRepeatsAndEndsWithTheLastState() {
    assertThat(play(false)).isEqualTo("a | 1\na | 2\n");
  }

  @Test
  void aTerminalHasItsLinesErasedOnceForEachChange() {
    assertThat(play(true))
        .containsOnlyOnce("\033[F\033[F\033[J")
        .containsSubsequence("a\n1", "a\n2");
  }

  private static String play(boolean live) {
    StringWriter text = new StringWriter();
    try (ProgressDisplay display = new ProgressDisplay(new PrintWriter(text), live)) {
      display.show("a", "1");
      display.show("a", "1");
      display.show("a", "2");
    }
    return text.toString();
  }
}
