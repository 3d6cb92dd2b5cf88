package dev.baton.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SmallFilesTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a=1\nb=ä",
        "\uFEFFa=1\r\nb=ä\r\n",
        "\n \n a = 1 \t\r\rb=ä  \n\n",
        "\uFEFFa=1\r\n\uFEFFb=ä\r\n"
      })
  void propertiesAreTheSameHoweverTheyWereSaved(String text) throws IOException {
    assertThat(SmallFiles.properties(Files.writeString(dir.resolve("file"), text)))
        .isEqualTo(Map.of("a", "1", "b", "ä"));
  }

  @ParameterizedTest
  @CsvSource({"UTF-16, a=1", "UTF-16LE, a=1", "UTF-16BE, a=1", "ISO-8859-1, a=ä"})
  void anotherEncodingIsNamedAsTheCause(Charset encoding, String text) throws IOException {
    Path file = Files.writeString(dir.resolve("file"), text, encoding);

    assertThatThrownBy(() -> SmallFiles.read(file)).hasMessage(file + " is not UTF-8 text");
  }

  @Test
  void aPathFromWindowsIsNamedAsTheCause() throws IOException {
    Path file = Files.writeString(dir.resolve("file"), "store=C:\\users\\ann");

    assertThatThrownBy(() -> SmallFiles.properties(file)).hasMessageContaining("backslash");
  }
}
