package dev.baton.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine.TypeConversionException;

class QuantitiesTest {
  @ParameterizedTest
  @CsvSource({"500ms, 500", "30, 30000", "30s, 30000", "5m, 300000", "2h, 7200000"})
  void readsTimes(String text, long ms) {
    assertThat(Quantities.parseTime(text)).hasMillis(ms);
  }

  @Test
  void refusesATimeThatNanosecondsCannotCount() {
    assertThatExceptionOfType(TypeConversionException.class)
        .isThrownBy(() -> Quantities.parseTime("9999999h"))
        .withMessage("'9999999h' is too large");
  }

  @ParameterizedTest
  @CsvSource({"17, 17", "50MB, 50000000", "1MiB, 1048576", "2g, 2147483648"})
  void readsSizes(String text, long bytes) {
    assertThat(Quantities.parseBytes(text)).isEqualTo(bytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "1.5g", "MB", "5 furlongs", "999999999999999999g"})
  void refusesTheRest(String text) {
    assertThatExceptionOfType(TypeConversionException.class)
        .isThrownBy(() -> Quantities.parseBytes(text))
        .withMessageContaining("'" + text + "'");
  }
}
