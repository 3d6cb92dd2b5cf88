package dev.baton.storage.segments;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.disk.FileKind;
import dev.baton.storage.host.StorageSettings.TailLimits;
import dev.baton.storage.run.Run;
import dev.baton.storage.run.RunFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Keeps track of the records that wait in shared files, and says when they move to segments.
 *
 * <p>Appending to a file costs as much as writing tens of kilobytes, however little is appended. So
 * each write of the store puts its quiet partitions in one <em>tail file</em>, laid out as a pack.
 * A partition's tail moves to its segment once it is worth the append, or has pinned an old file.
 *
 * <p>A build that knows no tail files deletes drafts. So until such builds are ruled out, tail
 * files have the names of drafts, and a flush moves their records to segments.
 */
final class Tails {
  static final String SUFFIX = ".tails";

  private static final int MAX_FILES = 64;

  /** One partition's runs, and how much had gone to tail files before the first of them. */
  private record Tail(long filesBefore, long bytesBefore, List<Run> runs) {}

  private final TailLimits limits;
  private final Map<PartitionId, Tail> byPartition = new LinkedHashMap<>();
  private final Map<RunFile, Long> fileBytes = new LinkedHashMap<>();
  private long filesWritten;
  private long bytesWritten;

  Tails(TailLimits limits) {
    this.limits = limits;
  }

  static RunFile file(long number, boolean outlastsAStart) {
    String name = outlastsAStart ? number + SUFFIX : FileKind.draftOf(number + SUFFIX);
    return new RunFile(number, name, name);
  }

  static boolean outlastsAStart(RunFile file) {
    return file.name().endsWith(SUFFIX);
  }

  /** Takes all the runs of a new file. */
  void add(List<Run> runs) {
    long bytes = 0;
    for (Run run : runs) {
      byPartition
          .computeIfAbsent(
              run.partition(), _ -> new Tail(filesWritten, bytesWritten, new ArrayList<>()))
          .runs()
          .add(run);
      bytes += run.bytes();
    }
    fileBytes.put(runs.getFirst().file(), bytes);
    filesWritten++;
    bytesWritten += bytes;
  }

  /**
   * Below what size one write's partitions are quiet. A large write can afford appends for smaller
   * ones too, down to the size at which an append's partial pages cost as much as a second copy.
   */
  long quietBytes(long[] bytesOfEach) {
    long[] rising = LongStream.of(bytesOfEach).sorted().toArray();
    long appends = LongStream.of(rising).sum() / (2L * limits.quietBytes());
    long largestLeft = appends >= rising.length ? 0 : rising[(int) (rising.length - 1 - appends)];
    return Math.clamp(largestLeft + 1, limits.quietBytes() / 4, limits.quietBytes());
  }

  /** Whether so many more bytes of a partition had better wait in a tail file. */
  boolean takes(PartitionId partition, long bytes) {
    Tail tail = byPartition.get(partition);
    long waiting = tail == null ? 0 : tail.runs().stream().mapToLong(Run::bytes).sum();
    return waiting + bytes < 4L * limits.quietBytes()
        && (tail == null || !isOverdue(partition, tail));
  }

  /** The partitions that must move, so that the tail files stay within their count and size. */
  List<PartitionId> overdue() {
    return byPartition.entrySet().stream()
        .filter(it -> isOverdue(it.getKey(), it.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<PartitionId> withRuns(Predicate<Run> test) {
    return byPartition.entrySet().stream()
        .filter(it -> it.getValue().runs().stream().anyMatch(test))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Gives a partition's runs, of which any part may have been removed, and forgets them. */
  List<Run> take(PartitionId partition) {
    Tail tail = byPartition.remove(partition);
    return tail == null ? List.of() : tail.runs();
  }

  /** A copy, with the size of each. */
  Map<RunFile, Long> files() {
    return new LinkedHashMap<>(fileBytes);
  }

  void deleted(RunFile file) {
    fileBytes.remove(file);
  }

  /** Partitions get from half of the limits to all, so that they do not move in one burst. */
  private boolean isOverdue(PartitionId partition, Tail tail) {
    double age =
        Math.max(
            (double) (filesWritten - tail.filesBefore()) / MAX_FILES,
            (double) (bytesWritten - tail.bytesBefore()) / limits.bytes());
    long hash = (partition.packed() * 0x9E3779B97F4A7C15L) >>> 56;
    return age >= 0.5 + hash / 512.0;
  }
}
