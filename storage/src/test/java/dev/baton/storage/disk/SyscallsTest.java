package dev.baton.storage.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class SyscallsTest {
  /** Its file system has nothing to write, whatever else runs on the machine. */
  private static final Path FOLDER = Path.of("/proc");

  @Test
  void aFailureIsThrownWithItsFileAndErrno() throws IOException {
    int descriptor = Syscalls.open(FOLDER);
    Syscalls.syncfs(descriptor, FOLDER);
    Syscalls.close(descriptor);

    assertThatThrownBy(() -> Syscalls.syncfs(-1, FOLDER)).hasMessage("cannot sync /proc: errno 9");
    assertThatThrownBy(() -> Syscalls.syncFileRange(-1, 0, 1, Syscalls.WRITE, FOLDER))
        .hasMessage("cannot write /proc: errno 9");
    assertThatThrownBy(() -> Syscalls.open(FOLDER.resolve("missing")))
        .hasMessage("cannot open /proc/missing: errno 2");
  }
}
