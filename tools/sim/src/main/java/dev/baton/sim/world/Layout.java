package dev.baton.sim.world;

import dev.baton.core.leg.LinkResets;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.model.DiskSpace;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.ReferenceLimits;
import dev.baton.storage.simulated.TestSettings;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a realm is built from. The cluster "old" has nodes 1, 2 and so on, and the cluster "new" has
 * nodes 11, 12 and so on, or starts after the next multiple of ten.
 *
 * @param newNodes zero for a realm of one cluster
 * @param zones how many zones each cluster's nodes are dealt over
 * @param hopMicros the least delay inside a cluster
 * @param linkMicros the least delay between the clusters
 * @param diskMicros the least time that a disk takes for its work
 * @param relayings each process relays in one of these ways
 */
public record Layout(
    int oldNodes,
    String oldStore,
    int newNodes,
    String newStore,
    int zones,
    int hopMicros,
    int linkMicros,
    int diskMicros,
    int checkpointBytes,
    StorageSettings storage,
    List<RelaySettings> relayings) {
  public static final String OLD = "old";
  public static final String NEW = "new";

  private static final List<Integer> SIZES = List.of(1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7);
  private static final List<String> STORES = List.of("segments", "packs");
  private static final List<RelaySettings> USUAL = List.of(RelaySettings.DEFAULT);

  /** Small enough for trees in these clusters. */
  private static final List<Integer> FAN_OUTS = List.of(1, 1, 1, 2, 2, 8);

  private static final List<Integer> TAILS = List.of(0, 0, 4, 8_192);

  /** So low that the clients' small batches are written once, all of them or some. */
  private static final List<ReferenceLimits> REFERENCES =
      List.of(
          ReferenceLimits.NEVER,
          ReferenceLimits.NEVER,
          new ReferenceLimits(32, 0, 0, 0),
          new ReferenceLimits(48, 64, 0, 0));

  public static Layout of(int oldNodes, int newNodes) {
    return new Layout(
        oldNodes,
        "segments",
        newNodes,
        "packs",
        3,
        200,
        1_000,
        300,
        16 << 10,
        TestSettings.TINY,
        USUAL);
  }

  /** With as much journal between checkpoints as a real node has, as its states are large. */
  public static Layout wide(int oldNodes, int newNodes) {
    return new Layout(
        oldNodes,
        "segments",
        newNodes,
        "packs",
        3,
        200,
        1_000,
        300,
        128 << 20,
        TestSettings.TINY,
        USUAL);
  }

  /** With a real node's budgets, for batches that would overrun the usual tiny ones. */
  public static Layout roomy(int oldNodes, int newNodes) {
    var storage = StorageSettings.fitting(new DiskSpace(0, 1L << 40), 1L << 30);
    return new Layout(
        oldNodes, "segments", newNodes, "packs", 3, 200, 1_000, 300, 128 << 20, storage, USUAL);
  }

  /** Its first cluster alone, as a realm that adopts Kafka has no other. */
  public Layout withOneCluster() {
    return new Layout(
        oldNodes,
        oldStore,
        0,
        newStore,
        zones,
        hopMicros,
        linkMicros,
        diskMicros,
        checkpointBytes,
        storage,
        relayings);
  }

  public Layout with(ReferenceLimits limits) {
    return new Layout(
        oldNodes,
        oldStore,
        newNodes,
        newStore,
        zones,
        hopMicros,
        linkMicros,
        diskMicros,
        checkpointBytes,
        storage.with(limits),
        relayings);
  }

  public Layout with(RelaySettings... ways) {
    return new Layout(
        oldNodes,
        oldStore,
        newNodes,
        newStore,
        zones,
        hopMicros,
        linkMicros,
        diskMicros,
        checkpointBytes,
        storage,
        List.of(ways));
  }

  RelaySettings relaySettings(long incarnation) {
    return relayings.get(Math.floorMod(incarnation, relayings.size()));
  }

  /**
   * Where processes vary, half tell their few replicas of a reset as slowly as a full node does.
   */
  int replicasPerTurn(long incarnation) {
    return relayings.equals(USUAL) || incarnation % 2 == 0 ? LinkResets.REPLICAS_PER_TURN : 1;
  }

  public List<Integer> nodeIds() {
    return IntStream.concat(
            IntStream.rangeClosed(1, oldNodes),
            IntStream.range(firstNewNode(), firstNewNode() + newNodes))
        .boxed()
        .toList();
  }

  int firstNewNode() {
    return Math.ceilDiv(oldNodes, 10) * 10 + 1;
  }

  public static Layout random(Dice dice) {
    var layout =
        new Layout(
            dice.pick(SIZES),
            dice.pick(STORES),
            dice.pick(SIZES),
            dice.pick(STORES),
            dice.between(1, 4),
            dice.spread(50, 2_000),
            dice.spread(200, 15_000),
            dice.spread(100, 5_000),
            dice.spread(8 << 10, 256 << 10),
            TestSettings.TINY,
            USUAL);
    // Dice of their own, so that these draws shift no others.
    var ways = new Dice(layout.checkpointBytes());
    return layout
        .with(
            Stream.generate(() -> new RelaySettings(ways.pick(FAN_OUTS), ways.pick(TAILS)))
                .limit(ways.between(1, 3))
                .toArray(RelaySettings[]::new))
        .with(ways.pick(REFERENCES));
  }
}
