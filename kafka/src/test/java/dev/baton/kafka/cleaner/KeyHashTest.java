package dev.baton.kafka.cleaner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyHashTest {
  /** As `openssl mac SipHash` gives them, with the bytes 0, 1, 2 and so on as seed and as input. */
  @ParameterizedTest
  @CsvSource({
    "0, A3817F04BA25A8E66DF67214C7550293",
    "7, A1F1EBBED8DBC153C0B84AA61FF08239",
    "8, 3B62A9BA6258F5610F83E264F31497B4",
    "200, 7C5853F4ED12FF9D836A79BC4047022D",
  })
  void itIsSipHash(int length, String expected) {
    var bytes = new byte[length + 5];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) (i - 3);
    }
    var hash = new KeyHash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

    hash.compute(bytes, 3, length);

    assertThat(
            "%016X%016X".formatted(Long.reverseBytes(hash.low()), Long.reverseBytes(hash.high())))
        .isEqualTo(expected);
  }
}
