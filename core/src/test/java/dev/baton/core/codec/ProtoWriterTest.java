package dev.baton.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProtoWriterTest {
  @Test
  void aFewBytesAfterALargeFieldDoNotDoubleTheArray() {
    var out = new ProtoWriter(0);
    var large = new byte[8 << 20];

    out.bytes(1, large, 0, large.length);
    out.bytes(2, large, 0, 100);

    assertThat(out.array().length).isLessThan(10 << 20);
  }
}
