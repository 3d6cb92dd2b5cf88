package dev.baton.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ScratchTest {
  @Test
  void theLargestBlocksShareTheirMemoryToo() {
    int bytes = (16 << 20) + 200;
    var scratch = new Scratch();
    ByteBuffer first = scratch.take(bytes).putLong(0, 1);

    scratch.take(bytes + 64).putLong(0, 2);

    assertThat(first.getLong(0)).isEqualTo(2);
  }
}
