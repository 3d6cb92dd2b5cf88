package dev.baton.core.codec;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class AppendMessageTest {
  @Test
  void onceClearedItKeepsNoEntrysArray() {
    var append = new AppendMessage();
    append.addEntry(new byte[0], 0, 0);
    EncodedEntry view = append.entries.getFirst();

    append.clear();

    assertThatThrownBy(view::parse).hasMessageContaining("given back");
  }
}
