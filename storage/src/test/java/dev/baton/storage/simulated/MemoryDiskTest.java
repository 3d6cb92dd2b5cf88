package dev.baton.storage.simulated;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.storage.disk.Disk;
import dev.baton.storage.disk.FileKind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The crash tests prove nothing unless this disk really loses what a real one may. */
class MemoryDiskTest {
  @Test
  void aCrashKeepsDropsOrTearsUnsyncedWrites() throws IOException {
    var outcomes = new HashSet<String>();
    for (int seed = 0; seed < 300; seed++) {
      MemoryDisk disk = diskWith("a", "old", seed);
      disk.open("a").write(1, bytes("XY"));
      disk.crash();
      outcomes.add(contents(disk, "a"));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("old", "oXY", "oXd", "olY");
  }

  @Test
  void aCrashUndoesUnsyncedNamesIndependently() throws IOException {
    var outcomes = new HashSet<List<String>>();
    for (int seed = 0; seed < 100; seed++) {
      MemoryDisk disk = diskWith("a", "old", seed);
      disk.rename("a", "b");
      disk.openOrCreate("c").sync();
      disk.crash();
      outcomes.add(disk.list());
    }
    assertThat(outcomes)
        .containsExactlyInAnyOrder(
            List.of("a"), List.of("b"), List.of("a", "c"), List.of("b", "c"));
  }

  @Test
  void aCopyIsUntouchedByLaterChanges() throws IOException {
    MemoryDisk disk = diskWith("a", "old", 1);
    MemoryDisk copy = disk.copy();
    assertThat(disk.flipBit(_ -> true)).contains("a");
    disk.crash();
    copy.crash();
    assertThat(contents(disk, "a")).isNotEqualTo("old");
    assertThat(contents(copy, "a")).isEqualTo("old");
  }

  private static MemoryDisk diskWith(String name, String text, long seed) throws IOException {
    var disk = new MemoryDisk(seed);
    FileKind.save(disk, name, bytes(text));
    return disk;
  }

  private static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  private static String contents(Disk disk, String name) throws IOException {
    return UTF_8.decode(disk.open(name).read(0, 100)).toString();
  }
}
