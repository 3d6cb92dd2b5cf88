package dev.baton.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Ack;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ProtoWriterTest {
  @Test
  void numbersOfEverySizeAreWrittenAsByProtobuf() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      for (long value : new long[] {1L << bits, (2L << bits) - 1}) {
        var out = new ProtoWriter(0);
        out.number(Ack.INDEX_FIELD_NUMBER, value);

        byte[] expected = Ack.newBuilder().setIndex(value).build().toByteArray();
        assertThat(Arrays.copyOf(out.array(), out.size())).isEqualTo(expected);
      }
    }
  }

  @Test
  void aFewBytesAfterALargeFieldDoNotDoubleTheArray() {
    var out = new ProtoWriter(0);
    var large = new byte[8 << 20];

    out.bytes(1, large, 0, large.length);
    out.bytes(2, large, 0, 100);

    assertThat(out.array().length).isLessThan(10 << 20);
  }
}
