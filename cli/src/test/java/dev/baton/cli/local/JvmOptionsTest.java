package dev.baton.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JvmOptionsTest {
  private static final long HEAP_BYTES = 2L << 30;
  private static final long MEMORY_BYTES = 128L << 30;

  @Test
  void aNamedHeapIsTakenAtTheStart(@TempDir Path folder) throws IOException {
    JvmOptions.sharing(5, HEAP_BYTES, 32, MEMORY_BYTES).writeTo(folder);

    assertThat(folder.resolve(LocalNode.JVM_OPTIONS))
        .hasContent(
            "-Xmx2048m\n-Xms2048m\n-XX:+AlwaysPreTouch\n-XX:ActiveProcessorCount=3\n"
                + "-XX:ParallelGCThreads=6");
    assertThat(JvmOptions.onHost(1, HEAP_BYTES, null).touched()).isTrue();
  }

  @Test
  void aDefaultHeapGrowsAsNeeded() {
    assertThat(JvmOptions.sharing(3, null, 32, MEMORY_BYTES).touched()).isFalse();
    assertThat(JvmOptions.onHost(1, null, null).touched()).isFalse();
  }

  @Test
  void soDoHeapsThatMightCrowdTheirMachine() {
    assertThat(JvmOptions.sharing(9, HEAP_BYTES, 32, MEMORY_BYTES).touched()).isFalse();
    assertThat(JvmOptions.onHost(2, HEAP_BYTES, null).touched()).isFalse();
  }
}
