package dev.baton.faults.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.faults.rig.Disks.FileKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
  @TempDir Path folder;

  @Test
  void flipsOneBitOfWhatWasWritten() throws IOException {
    byte[] mostlyZeros = new byte[4096];
    mostlyZeros[1234] = 0x55;
    Path file = Files.write(folder.resolve("file"), mostlyZeros);

    Disks.flipBit(file, new SplittableRandom(1));

    byte[] after = Files.readAllBytes(file);
    assertThat(Integer.bitCount((after[1234] ^ 0x55) & 0xff)).isOne();
    after[1234] = 0x55;
    assertThat(after).isEqualTo(mostlyZeros);
  }

  @Test
  void tellsTheKindsOfFileApart() throws IOException {
    Path identity = write("identity");
    Path manifest = write("journal-1f/manifest");
    Path journal = write("journal-1f/0.log");
    Path pack = write("packs/7.pack");
    write("lock");

    assertThat(Disks.files(node().data(), FileKind.IDENTITY)).isEqualTo(List.of(identity));
    assertThat(Disks.files(node().data(), FileKind.MANIFEST)).isEqualTo(List.of(manifest));
    assertThat(Disks.files(node().data(), FileKind.JOURNAL)).isEqualTo(List.of(journal));
    assertThat(Disks.files(node().data(), FileKind.STORE)).isEqualTo(List.of(pack));
  }

  @Test
  void aRestoredDiskHasNothingLaterThanItsBackup() throws Exception {
    Path earlier = write("packs/1.pack");
    Disks.backUp(node());
    Path later = write("packs/2.pack");
    Files.delete(earlier);

    Disks.restore(node());

    assertThat(earlier).exists();
    assertThat(later).doesNotExist();
  }

  @Test
  void refusesToFillADiskThatOthersShare() throws IOException {
    write("identity");

    assertThatThrownBy(() -> Disks.fill(node())).hasMessageContaining("not a disk of the suite's");
  }

  private Node node() {
    return new Node("old", 1001, folder.resolve("data"), "", "", "");
  }

  private Path write(String name) throws IOException {
    Path file = node().data().resolve(name);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, name);
  }
}
