package dev.baton.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalDiskTest {
  private static final int FILE_BYTES = 1_200_003;

  @TempDir Path dir;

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
