package dev.baton.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.baton.core.model.DiskSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalDiskTest {
  private static final int FILE_BYTES = 1_200_003;

  @TempDir Path dir;

  @Test
  void aDiskIsAsFullAsDfSays() throws IOException {
    Process df = new ProcessBuilder("df", "--output=pcent", dir.toString()).start();
    int percent = Integer.parseInt(df.inputReader().readAllAsString().replaceAll("\\D", ""));

    DiskSpace space = LocalDisk.at(dir).space();

    assertThat(100 - 100.0 * space.freeBytes() / space.totalBytes())
        .isCloseTo(percent, within(3.0));
  }

  @ParameterizedTest
  @CsvSource({"0, 40", "20, 4096", "4095, 2", "7, 1100000", "1199990, 64", "1200003, 40"})
  void aReadPastThePageCacheMayBeOfAnyPlaceAndSize(int position, int length) throws IOException {
    var bytes = new byte[FILE_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    Files.write(dir.resolve("file"), bytes);

    try (DiskFile file = LocalDisk.at(dir).openDirect("file")) {
      assertThat(file.read(position, length))
          .isEqualTo(ByteBuffer.wrap(bytes, position, Math.min(length, FILE_BYTES - position)));
    }
  }
}
