package dev.baton.storage.packs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.packs.MergePolicy.Usage;
import dev.baton.storage.run.RunFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long MIB = 1 << 20;
  private static final long FULL = 4096 * MIB;
  private static final int RUNS = 1200;
  private static final DiskSpace ROOM = new DiskSpace(1L << 40, 1L << 40);

  @Test
  void smallPacksMergeInEights() {
    assertThat(choose(packs(7, 16 * MIB), FULL, ROOM)).isEmpty();
    assertThat(choose(packs(8, 16 * MIB), FULL, ROOM)).hasSize(8);
  }

  @Test
  void largePacksWaitUntilTheyMakeAFullOne() {
    assertThat(choose(packs(31, 128 * MIB), FULL, ROOM)).isEmpty();
    assertThat(choose(packs(40, 128 * MIB), FULL, ROOM)).hasSize(32);
    assertThat(choose(packs(40, FULL), FULL, ROOM)).isEmpty();
  }

  @Test
  void aMostlyRemovedPackIsRewrittenOnlyIfThereIsRoom() {
    var packs = List.of(new Usage(Pack.file(0), 1000 * MIB, FULL, 1));
    assertThat(choose(packs, FULL, ROOM)).containsExactly(Pack.file(0));
    assertThat(choose(packs, FULL, new DiskSpace(1998 * MIB, 2 * FULL))).isEmpty();
  }

  @Test
  void aDiskThatIsLowGetsBackEvenASmallPartOfAPack() {
    var packs = List.of(new Usage(Pack.file(0), 27 * MIB, 30 * MIB, 1));
    assertThat(choose(packs, 30 * MIB, ROOM)).isEmpty();
    assertThat(choose(packs, 30 * MIB, new DiskSpace(90 * MIB, 500 * MIB))).hasSize(1);
  }

  @Test
  void aDiskThatIsFullGetsBackAnyPartOfAPackAndTheLargestFirst() {
    var packs =
        List.of(
            new Usage(Pack.file(0), 30 * MIB, 30 * MIB, 1),
            new Usage(Pack.file(1), 30 * MIB - 1, 30 * MIB, 1),
            new Usage(Pack.file(2), 29 * MIB, 30 * MIB, 1));
    var full = new DiskSpace(105 * MIB, 500 * MIB);
    assertThat(choose(packs, 30 * MIB, full)).containsExactly(Pack.file(2));
    assertThat(choose(packs.subList(0, 1), 30 * MIB, full)).isEmpty();
    assertThat(choose(packs, 30 * MIB, new DiskSpace(120 * MIB, 500 * MIB))).isEmpty();
  }

  @Test
  void aFullDiskIsTidiedUntilItAlsoHasRoomForWhatWaitsInMemory() {
    var packs = List.of(new Usage(Pack.file(0), 29 * MIB, 30 * MIB, 1));
    long unwritten = 6 * MIB;
    for (long free = 100 * MIB; free < 130 * MIB; free += MIB) {
      boolean refusesWrites = new DiskSpace(free - unwritten, 500 * MIB).isFull(true);
      assertThat(MergePolicy.choose(packs, 30 * MIB, new DiskSpace(free, 500 * MIB), unwritten))
          .as("the rewrites with %d MiB free", free / MIB)
          .hasSize(refusesWrites ? 1 : 0);
    }
  }

  @Test
  void aMergeGivesUpOnceItsRoomIsGone() throws IOException {
    assertThat(new MergePace(_ -> true, () -> MIB, () -> false).after((int) MIB)).isFalse();
  }

  @Test
  void aStreamOfSmallPacksDoesNotKeepOlderWorkWaiting() {
    var packs = new ArrayList<>(packs(20, 16 * MIB));
    packs.set(0, new Usage(Pack.file(0), 1000 * MIB, FULL, RUNS));
    assertThat(choose(packs, FULL, ROOM)).containsExactly(Pack.file(0));
  }

  @Test
  void mergesSpeedUpAsRunsOrDeadBytesPileUp() {
    assertThat(rate(packs(8, 16 * MIB), ROOM)).isLessThan(25 * MIB);
    assertThat(rate(packs(800, FULL), ROOM)).isLessThan(25 * MIB);
    assertThat(rate(packs(800, 16 * MIB), ROOM)).isGreaterThan(400 * MIB);
    assertThat(rate(List.of(new Usage(Pack.file(0), MIB, FULL, 1)), ROOM)).isGreaterThan(100 * MIB);
  }

  @Test
  void aMergeOnANearlyFullDiskIsNotPaced() {
    assertThat(rate(packs(8, 16 * MIB), new DiskSpace(200 * MIB, 400 * MIB)))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aMergeRestsForAsLongAsItsBytesTakeAtTheRate() throws IOException {
    var rests = new ArrayList<Long>();
    var pace = new MergePace(rests::add, () -> 100 * MIB, () -> true);
    for (int block = 0; block < 1000; block++) {
      assertThat(pace.after((int) (block % 2 == 0 ? MIB / 2 : 3 * MIB / 2))).isTrue();
    }
    assertThat(rests.stream().mapToLong(ms -> ms).sum()).isEqualTo(10_000);
  }

  private static List<RunFile> choose(List<Usage> packs, long fullBytes, DiskSpace space) {
    return MergePolicy.choose(packs, fullBytes, space, 0);
  }

  private static long rate(List<Usage> packs, DiskSpace space) {
    return MergePolicy.bytesPerSecond(packs, FULL, space);
  }

  private static List<Usage> packs(int count, long bytes) {
    return IntStream.range(0, count)
        .mapToObj(i -> new Usage(Pack.file(i), bytes, bytes, RUNS))
        .toList();
  }
}
