package dev.baton.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.DiskSpace;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.TailLimits;
import dev.baton.storage.merge.MergePolicy.Merge;
import dev.baton.storage.merge.MergePolicy.Usage;
import dev.baton.storage.packs.MergePace;
import dev.baton.storage.packs.Pack;
import dev.baton.storage.run.Rest;
import dev.baton.storage.run.RunFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MergePolicyTest {
  private static final long MIB = 1 << 20;
  private static final long FULL = 4096 * MIB;
  private static final int RUNS = 1200;
  private static final DiskSpace ROOM = new DiskSpace(1L << 40, 1L << 40);

  @Test
  void smallPacksMergeInEights() {
    assertThat(choose(besideMany(packs(7, 16 * MIB)), FULL, ROOM)).isEmpty();
    assertThat(choose(besideMany(packs(8, 16 * MIB)), FULL, ROOM)).hasSize(8);
  }

  @Test
  void largePacksWaitUntilTheyMakeAFullOne() {
    assertThat(choose(besideMany(packs(31, 128 * MIB)), FULL, ROOM)).isEmpty();
    assertThat(choose(besideMany(packs(40, 128 * MIB)), FULL, ROOM)).hasSize(32);
    assertThat(choose(packs(40, FULL), FULL, ROOM)).isEmpty();
  }

  @Test
  void packsThatGoAtDifferentTimesAreNotJoined() {
    var packs = new ArrayList<Usage>();
    for (int i = 0; i < 15; i++) {
      long leftMs = i % 2 == 0 ? 24_000 + i : 2_000 + i;
      packs.add(new Usage(Pack.file(i), 16 * MIB, 16 * MIB, RUNS, OptionalLong.of(leftMs)));
    }
    assertThat(choose(besideMany(packs), FULL, ROOM))
        .hasSize(8)
        .allMatch(pack -> pack.number() % 2 == 0);
  }

  @Test
  void aPackThatIsDyingIsLeftAloneWhileFewBytesAreDead() {
    var packs = new ArrayList<>(packs(40, FULL));
    packs.set(0, usage(0, 1000 * MIB, FULL));
    assertThat(choose(packs, FULL, ROOM)).isEmpty();
    IntStream.range(1, 40).forEach(i -> packs.set(i, usage(i, FULL * 9 / 10, FULL)));
    assertThat(choose(packs, FULL, ROOM)).containsExactly(Pack.file(0));
  }

  @Test
  void noMergeMakesADiskFull() {
    long total = 4L << 40;
    var space = new DiskSpace(new DiskSpace(0, total).reserveBytes() + 3000 * MIB, total);
    assertThat(choose(List.of(usage(0, 2000 * MIB, FULL)), FULL, space)).hasSize(1);
    assertThat(choose(List.of(usage(0, 3100 * MIB, FULL)), FULL, space)).isEmpty();
    assertThat(choose(packs(2000, 128 * MIB), FULL, space)).hasSizeBetween(2, 1500 / 128);
  }

  @Test
  void aDiskThatIsLowGetsBackEvenASmallPartOfAPack() {
    var packs = List.of(usage(0, 27 * MIB, 30 * MIB));
    assertThat(choose(besideMany(packs), 30 * MIB, ROOM)).isEmpty();
    assertThat(choose(besideMany(packs), 30 * MIB, new DiskSpace(90 * MIB, 500 * MIB))).hasSize(1);
  }

  @Test
  void aDiskThatIsFullGetsBackAnyPartOfAPackAndTheLargestFirst() {
    var packs =
        List.of(
            usage(0, 30 * MIB, 30 * MIB),
            usage(1, 30 * MIB - 1, 30 * MIB),
            usage(2, 29 * MIB, 30 * MIB));
    var full = new DiskSpace(105 * MIB, 500 * MIB);
    assertThat(choose(packs, 30 * MIB, full)).containsExactly(Pack.file(2));
    assertThat(choose(packs.subList(0, 1), 30 * MIB, full)).isEmpty();
    assertThat(choose(packs, 30 * MIB, new DiskSpace(120 * MIB, 500 * MIB))).isEmpty();
  }

  @Test
  void aFullDiskIsTidiedUntilItAlsoHasRoomForWhatWaitsInMemory() {
    var packs = List.of(usage(0, 29 * MIB, 30 * MIB));
    long unwritten = 6 * MIB;
    for (long free = 100 * MIB; free < 130 * MIB; free += MIB) {
      boolean refusesWrites = new DiskSpace(free - unwritten, 500 * MIB).isFull(true);
      assertThat(choose(packs, new DiskSpace(free, 500 * MIB), settings(30 * MIB, unwritten)))
          .as("the rewrites with %d MiB free", free / MIB)
          .hasSize(refusesWrites ? 1 : 0);
    }
  }

  @Test
  void aMergeGivesUpOnceItsRoomIsGone() throws IOException {
    assertThat(new MergePace(_ -> true, () -> MIB, () -> false).after((int) MIB)).isFalse();
  }

  @Test
  void joinsAndRewritesTakeTurns() {
    var packs = new ArrayList<>(packs(20, MIB));
    packs.set(0, usage(0, 1000 * MIB, FULL));
    var policy = policy(packs, ROOM, settings(FULL, 128 * MIB));
    assertThat(policy.choose(false).orElseThrow().inputs()).containsExactly(Pack.file(0));
    assertThat(policy.choose(true).orElseThrow().inputs()).hasSize(19);
  }

  @Test
  void mergesSpeedUpAsRunsOrDeadBytesPileUp() {
    assertThat(rate(packs(8, 16 * MIB), ROOM)).isLessThan(25 * MIB);
    assertThat(rate(packs(800, FULL), ROOM)).isLessThan(25 * MIB);
    assertThat(rate(besideMany(packs(800, 16 * MIB)), ROOM)).isGreaterThan(400 * MIB);
    assertThat(rate(List.of(usage(0, MIB, FULL)), ROOM)).isGreaterThan(100 * MIB);
  }

  @Test
  void aMergeOnANearlyFullDiskIsNotPaced() {
    assertThat(rate(packs(8, 16 * MIB), new DiskSpace(90 * MIB, 400 * MIB)))
        .isEqualTo(Long.MAX_VALUE);
    assertThat(rate(List.of(usage(0, MIB, 128 * MIB)), new DiskSpace(200 * MIB, 400 * MIB)))
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aMergeRestsForAsLongAsItsBytesTakeAtTheRate() throws IOException {
    var rests = new ArrayList<Long>();
    var pace = new MergePace(rests::add, () -> 84 * MIB, () -> true);
    for (int block = 0; block < 1000; block++) {
      assertThat(pace.after((int) (block % 2 == 0 ? MIB / 2 : 3 * MIB / 2))).isTrue();
    }
    assertThat(rests.stream().mapToLong(ms -> ms).sum()).isEqualTo(10_000);
  }

  @Test
  void aMergeTakesWhatIsSpareUntilItIsFarBehindOrTheDiskIsFull() throws IOException {
    var rests = new ArrayList<Long>();
    var strained =
        new Rest() {
          @Override
          public boolean take(long ms) {
            return ms == 0 || rests.add(ms);
          }

          @Override
          public long spareBytesPerSecond() {
            return 2 * MIB;
          }
        };
    for (long needed : new long[] {0, 60 * MIB, 164 * MIB, Long.MAX_VALUE}) {
      assertThat(new MergePace(strained, () -> needed, () -> true).after((int) MIB)).isTrue();
    }
    assertThat(rests).containsExactly(500L, 500L, 10L);
  }

  private static List<RunFile> choose(List<Usage> packs, long fullBytes, DiskSpace space) {
    return choose(packs, space, settings(fullBytes, 1));
  }

  private static List<RunFile> choose(
      List<Usage> packs, DiskSpace space, StorageSettings settings) {
    return policy(packs, space, settings).choose(false).map(Merge::inputs).orElse(List.of());
  }

  private static MergePolicy policy(List<Usage> packs, DiskSpace space, StorageSettings settings) {
    return new MergePolicy(
        packs, packs.stream().mapToLong(Usage::liveBytes).sum(), space, settings);
  }

  private static long rate(List<Usage> packs, DiskSpace space) {
    return policy(packs, space, settings(FULL, 1)).bytesPerSecond();
  }

  private static StorageSettings settings(long fullBytes, long restingBytes) {
    return new StorageSettings(
        1, 2 * restingBytes, 0, 1, 1, fullBytes, new TailLimits(1, 1, 1), 1, 0);
  }

  /** In a store that is large enough for packs of the full size. */
  private static List<Usage> besideMany(List<Usage> packs) {
    return Stream.concat(
            packs.stream(), IntStream.range(0, 32).mapToObj(i -> usage(10_000 + i, FULL, FULL)))
        .toList();
  }

  private static List<Usage> packs(int count, long bytes) {
    return IntStream.range(0, count).mapToObj(i -> usage(i, bytes, bytes)).toList();
  }

  private static Usage usage(int number, long liveBytes, long totalBytes) {
    return new Usage(Pack.file(number), liveBytes, totalBytes, RUNS, OptionalLong.empty());
  }
}
