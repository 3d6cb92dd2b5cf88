package dev.baton.storage.packs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.host.StorageSettings;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReferencePolicyTest {
  private static final long MIB = 1 << 20;
  private static final long GIB = 1 << 30;

  private record File(long liveBytes, long deadBytes, Set<Long> journalFiles)
      implements ReferencePolicy.Usage {
    @Override
    public long sizeOf(long journalFile) {
      return 32 * MIB;
    }
  }

  @Test
  void copiesAfterALargeDeletionWaitForWhatIsSpareUnlessSpaceIsShort() {
    List<File> halfDead = Collections.nCopies(1_600, new File(64 * MIB, 64 * MIB, Set.of()));

    assertThat(rate(halfDead, 800 * GIB)).isEqualTo(MergePace.PUT_OFF_BYTES_PER_SECOND);
    assertThat(rate(halfDead, 200 * GIB)).isEqualTo(256 * MIB);
  }

  private static long rate(List<File> files, long freeBytes) {
    var space = new DiskSpace(freeBytes, 1_000 * GIB);
    return ReferencePolicy.bytesPerSecond(files, space, StorageSettings.fitting(space, 4 * GIB));
  }
}
