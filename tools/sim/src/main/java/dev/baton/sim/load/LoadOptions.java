package dev.baton.sim.load;

import dev.baton.core.leg.RelaySettings;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.port.Scale;
import dev.baton.sim.crowd.Crowd;
import dev.baton.sim.hardware.Host;
import dev.baton.sim.hardware.Specs;
import dev.baton.sim.world.Layout;
import dev.baton.storage.host.StorageSettings;
import java.util.List;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Option;

/** The realm, its load and what befalls it. All figures are at full scale. */
final class LoadOptions {
  static final long HEAP_BYTES = 2L << 30;

  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;
  private static final DiskSpace DISK = new DiskSpace(0, 100L << 30);
  private static final int CHECKPOINT_BYTES = 128 << 20;
  private static final int PRODUCERS_ON_A_HOST = 400;
  static final int ZONES = 3;
  private static final int AMPLE_CORES = 16;

  @Option(names = "--seed", paramLabel = "N", description = "The same seed gives the same run.")
  long seed = 1;

  @Option(names = "--old", paramLabel = "N", description = "Nodes of the source.")
  int oldNodes = 6;

  @Option(names = "--new", paramLabel = "N", description = "Nodes of the target.")
  int newNodes = 9;

  @Option(names = "--partitions", paramLabel = "N")
  int partitions = 2_400;

  @Option(names = "--producers", paramLabel = "N")
  int producers = 4_000;

  @Option(names = "--width", paramLabel = "N", description = "The partitions of each producer.")
  int width = 6;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second.")
  int rate = 60_000;

  @Option(names = "--history", paramLabel = "MB", description = "Written before the warm-up.")
  int historyMegabytes;

  @Option(names = "--thin", paramLabel = "N", description = "Simulate one client in so many.")
  int thinTraffic = 100;

  @Option(
      names = "--thin-partitions",
      paramLabel = "N",
      description = "And one partition in so many.")
  int thinPartitions = 10;

  @Option(names = "--cores", paramLabel = "N", description = "Of a host.")
  double cores = AMPLE_CORES;

  @Option(names = "--one-cpu", negatable = true, description = "All nodes share so many cores.")
  boolean oneCpu;

  @Option(names = "--client-loops", paramLabel = "N", description = "Of a node.")
  int clientLoops = 2;

  @Option(names = "--disk", paramLabel = "MB/s", description = "What a host's disk writes.")
  double diskMegabytes = NO_LIMIT;

  @Option(names = "--one-disk", negatable = true, description = "All nodes share one such disk.")
  boolean oneDisk;

  @Option(names = "--journal-weight", paramLabel = "N", description = "On a busy disk, against 1.")
  double journalWeight = 1;

  @Option(names = "--packets", paramLabel = "N", description = "A host's, each way, in a second.")
  double packets = NO_LIMIT;

  @Option(names = "--shared-hosts", negatable = true, description = "Targets run beside sources.")
  boolean sharedHosts;

  @Option(names = "--round-trip", paramLabel = "MS", description = "Inside a cluster.")
  double roundTripMs = 0.1;

  @Option(names = "--link", paramLabel = "Mbit/s", description = "Between the clusters.")
  double linkMegabits = NO_LIMIT;

  @Option(names = "--link-round-trip", paramLabel = "MS", description = "Of that link.")
  double linkRoundTripMs = 80;

  @Option(names = "--ample", description = "Lift the limits on cores, disks, packets and the link.")
  boolean ample;

  @Option(names = "--warm-up", paramLabel = "S", description = "Loaded, but not judged.")
  int warmUpSeconds = 10;

  @Option(names = "--seconds", paramLabel = "S", description = "Judged. A move may add more.")
  int seconds = 60;

  @Option(names = "--move-limit", paramLabel = "S", description = "For a move to end.")
  int moveLimitSeconds = 200;

  @Option(names = "--control", description = "The same load and faults, with no move.")
  boolean control;

  @Option(names = "--hold", description = "The move keeps the source as a standby.")
  boolean hold;

  @Option(names = "--back", description = "The move is the way back from a hold.")
  boolean back;

  @Option(names = "--copy-first", description = "The move copies history before each handoff.")
  boolean copyFirst;

  @Option(names = "--copy-after", description = "It hands off first, even over a distant link.")
  boolean copyAfter;

  @Option(
      names = "--storm",
      paramLabel = "S",
      description = "When all producers reconnect, if ever.")
  int stormAt = -1;

  @Option(names = "--kills", paramLabel = "N", description = "Of sources and targets in turn.")
  int kills;

  @Option(names = "--away", paramLabel = "S", description = "Until a killed node starts again.")
  int awaySeconds = 4;

  @Option(names = "--upgrade", description = "By zones, each of which is away as after a kill.")
  boolean upgrade;

  @Option(names = "--weak", paramLabel = "N", description = "Weak hosts, others each 10 s.")
  int weakHosts;

  @Option(names = "--weak-node", paramLabel = "ID", description = "Its host is weak throughout.")
  int weakNode;

  @Option(
      names = "--weak-in",
      paramLabel = "RESOURCE",
      split = ",",
      description = "What they lack.")
  List<Host.Resource> weakIn = List.of(Host.Resource.values());

  @Option(names = "--weak-share", paramLabel = "PART", description = "What they have left.")
  double weakShare = 0.5;

  @Option(names = "--halve", paramLabel = "S", description = "For how long all hosts are weak.")
  int halvedSeconds;

  @Option(names = "--surge", paramLabel = "S", description = "For how long the rate is higher.")
  int surgeSeconds;

  @Option(names = "--surge-to", paramLabel = "TIMES", description = "How much higher.")
  double surgeFactor = 2;

  @Option(names = "--ramp", description = "It rises steadily to that.")
  boolean ramp;

  void check() {
    boolean arePositive =
        DoubleStream.of(
                oldNodes,
                partitions,
                producers,
                width,
                rate,
                cores,
                clientLoops,
                diskMegabytes,
                packets,
                roundTripMs,
                linkMegabits,
                linkRoundTripMs,
                seconds,
                surgeFactor,
                journalWeight,
                weakShare)
            .allMatch(it -> it > 0);
    if (!arePositive || newNodes < (control ? 0 : 1) || warmUpSeconds < Verdicts.WINDOW_SECONDS) {
      throw new IllegalArgumentException(
          "counts, rates and times must be positive, and the warm-up at least %d s"
              .formatted(Verdicts.WINDOW_SECONDS));
    }
    if (weakNode != 0 && !layout().nodeIds().contains(weakNode)) {
      throw new IllegalArgumentException("--weak-node must be one of " + layout().nodeIds());
    }
    if (width > scale().ofPartitions(partitions)) {
      throw new IllegalArgumentException("--width is more than the simulated partitions");
    }
  }

  Scale scale() {
    return new Scale(thinTraffic, thinPartitions);
  }

  Specs specs() {
    return new Specs(
        scale(),
        ample ? AMPLE_CORES : cores,
        oneCpu,
        clientLoops,
        ample ? NO_LIMIT : diskMegabytes,
        oneDisk,
        journalWeight,
        ample ? NO_LIMIT : packets,
        sharedHosts,
        Math.ceilDiv(producers, PRODUCERS_ON_A_HOST),
        ample ? NO_LIMIT : linkMegabits / Byte.SIZE,
        (long) (roundTripMs * 1_000),
        (long) (linkRoundTripMs * 1_000));
  }

  /** A real consumer has a connection for about each partition, and commits each once a second. */
  Crowd.Shape shape() {
    Scale scale = scale();
    return new Crowd.Shape(
        scale.ofTraffic(producers),
        width,
        scale.ofTraffic(Math.ceilDiv(partitions, oldNodes)),
        scale.ofTraffic(partitions));
  }

  Layout layout() {
    int hopMicros = (int) (roundTripMs * 500);
    return new Layout(
        oldNodes,
        "segments",
        newNodes,
        "packs",
        ZONES,
        hopMicros,
        hopMicros,
        hopMicros,
        scale().ofTraffic(CHECKPOINT_BYTES),
        storage(),
        List.of(RelaySettings.DEFAULT));
  }

  private StorageSettings storage() {
    Scale scale = scale();
    var real = StorageSettings.fitting(DISK, HEAP_BYTES);
    return new StorageSettings(
        scale.ofTraffic(real.journalFileBytes()),
        scale.ofTraffic(real.unwrittenBytes()),
        scale.ofTraffic(real.cacheBytes()),
        scale.ofOnePartition(real.blockBytes()),
        scale.ofOnePartition((int) real.runBytes()),
        scale.ofTraffic(real.packBytes()),
        new StorageSettings.TailLimits(
            scale.ofTraffic(real.tails().bytes()),
            scale.ofPartitions(real.tails().minPartitions()),
            scale.ofOnePartition(real.tails().quietBytes())),
        real.packWriters(),
        real.flushGapMs());
  }
}
