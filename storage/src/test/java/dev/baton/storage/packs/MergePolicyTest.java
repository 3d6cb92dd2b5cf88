package dev.baton.storage.packs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.storage.packs.MergePolicy.Usage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long MIB = 1 << 20;
  private static final long FULL = 4096 * MIB;
  private static final long ROOM = Long.MAX_VALUE;

  @Test
  void smallPacksMergeInEights() {
    assertThat(MergePolicy.choose(packs(7, 16 * MIB), FULL, ROOM)).isEmpty();
    assertThat(MergePolicy.choose(packs(8, 16 * MIB), FULL, ROOM)).hasSize(8);
  }

  @Test
  void largePacksWaitUntilTheyMakeAFullOne() {
    assertThat(MergePolicy.choose(packs(31, 128 * MIB), FULL, ROOM)).isEmpty();
    assertThat(MergePolicy.choose(packs(40, 128 * MIB), FULL, ROOM)).hasSize(32);
    assertThat(MergePolicy.choose(packs(40, FULL), FULL, ROOM)).isEmpty();
  }

  @Test
  void aMostlyRemovedPackIsRewrittenOnlyIfThereIsRoom() {
    var packs = List.of(new Usage(Pack.file(0), 1000 * MIB, FULL));
    assertThat(MergePolicy.choose(packs, FULL, ROOM)).containsExactly(Pack.file(0));
    assertThat(MergePolicy.choose(packs, FULL, 999 * MIB)).isEmpty();
  }

  private static List<Usage> packs(int count, long bytes) {
    return IntStream.range(0, count).mapToObj(i -> new Usage(Pack.file(i), bytes, bytes)).toList();
  }
}
