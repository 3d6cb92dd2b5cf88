package dev.baton.server.signpost;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FirstRequestTest {
  @ParameterizedTest
  @CsvSource({
    "0000000e001200000000000100046170700a, app?",
    "0000000a0012000000000001ffff, ''",
    "0000000e00120000000000010004, ",
    "16, "
  })
  void everyByteIsPassedOnHoweverItIsSplit(String hex, String id) throws IOException {
    byte[] sent = HexFormat.of().parseHex(hex);
    var oneByOne =
        new ByteArrayInputStream(sent) {
          @Override
          public synchronized int read(byte[] into, int offset, int length) {
            return super.read(into, offset, 1);
          }
        };
    var passed = new ByteArrayOutputStream();

    assertThat(FirstRequest.clientId(oneByOne, passed)).isEqualTo(Optional.ofNullable(id));
    assertThat(passed.toByteArray()).isEqualTo(sent);
  }
}
