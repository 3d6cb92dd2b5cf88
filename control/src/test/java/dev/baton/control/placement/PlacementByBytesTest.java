package dev.baton.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.DiskReport;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Unplaced;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Terabytes on paper: 800 seats a node, with a largest partition of a seventh of a node. */
class PlacementByBytesTest {
  private static final int NODES = 30;
  private static final int PARTITIONS = NODES * 800 / 3;
  private static final long TB = 1_000_000_000_000L;
  private static final int LOST = 14;

  private final TestRealm realm = new TestRealm();
  private final Map<PartitionId, Long> sizes = new TreeMap<>();
  private final Map<PartitionId, Route> routes = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"1, 0, 9", "2, 0, 9", "3, 0, 9", "1, 2, 10", "2, 2, 10"})
  void disksStayEvenThroughAMoveAndALostNode(long seed, int extraTerabytes, int meanPeers) {
    Host host =
        IntStream.rangeClosed(1, NODES)
            .mapToObj(node -> realm.start(Samples.node(node, "zone" + node % 3)).host)
            .toList()
            .getFirst();
    realm.settle();
    // Every zone has the same disks, each in another order.
    IntToLongFunction disk = node -> (4 + (node / 3 + node % 3) % 2 * extraTerabytes) * TB;
    drawSizes(new Random(seed));

    move(host, disk);
    assertThat(fullestOverMean(disk, 0)).isLessThan(1.05);
    assertThat(meanPeers()).isLessThan(meanPeers);

    repair(host, disk);
    assertThat(fullestOverMean(disk, LOST)).isLessThan(1.05);
  }

  /** By Zipf's law, but cut off at the top, and in a random order. */
  private void drawSizes(Random random) {
    var weights = new ArrayList<Double>();
    IntStream.range(0, PARTITIONS).forEach(rank -> weights.add(1.0 / (rank + NODES / 3.0)));
    Collections.shuffle(weights, random);
    double bytesPerWeight = 2.7 * TB * NODES / 3 / weights.stream().mapToDouble(it -> it).sum();
    for (int index = 0; index < PARTITIONS; index++) {
      var id = new PartitionId(PartitionId.FIRST_USER_TOPIC, index);
      sizes.put(id, (long) (weights.get(index) * bytesPerWeight));
      routes.put(id, Routes.first(id, Samples.leg(1, "source", List.of(1001, 1002, 1003))));
    }
  }

  private void move(Host host, IntToLongFunction disk) {
    Placer placer = placer(host, disk);
    List<Survey.Item> items = items();
    items.forEach(placer::expect);
    var reservations = new Reservations(host.directory());
    reservations.renew(placer, items);
    items.forEach(
        item -> seal(item, placer.seatNewcomer(item.route(), reservations.take(item, placer))));
  }

  private void repair(Host host, IntToLongFunction disk) {
    Placer placer = placer(host, disk);
    for (Survey.Item item : items()) {
      var kept = new ArrayList<>(Routes.nodes(item.route().getLeg()));
      if (kept.remove(Integer.valueOf(LOST))) {
        List<Integer> chosen =
            placer.chooseWithRoom(
                item, Unplaced.Purpose.REPAIR, 3, kept, List.of(), node -> node != LOST);
        assertThat(chosen).hasSize(3);
        seal(item, placer.reassign(item.route(), chosen, chosen.getFirst()));
      }
    }
  }

  private void seal(Survey.Item item, Seats seats) {
    routes.put(
        item.id(), Routes.first(item.id(), Samples.leg(2, Samples.CLUSTER, seats.getNodesList())));
  }

  private List<Survey.Item> items() {
    return routes.entrySet().stream()
        .map(it -> new Survey.Item(it.getKey(), Topic.getDefaultInstance(), it.getValue()))
        .toList();
  }

  private Placer placer(Host host, IntToLongFunction disk) {
    var reports = new HashMap<Integer, DiskReport>();
    DiskReport.Builder ofSource = DiskReport.newBuilder();
    sizes.forEach(
        (id, bytes) ->
            ofSource.addPartitions(id.packed()).addBytes(bytes).addGrowthBytes(bytes / 16));
    reports.put(1001, ofSource.build());
    for (int node = 1; node <= NODES; node++) {
      long stored = bytesOn(node);
      reports.put(
          node,
          DiskReport.newBuilder()
              .setTotalBytes(disk.applyAsLong(node))
              .setFreeBytes(disk.applyAsLong(node) - stored)
              .setStoredBytes(stored)
              .build());
    }
    var merged = new ArrayList<DiskReports>();
    DiskReports.of(host, reports, merged::add);
    realm.settle();
    var placer = new Placer(Samples.CLUSTER, host.directory(), merged.getFirst(), List.of());
    routes.values().forEach(placer::count);
    return placer;
  }

  private long bytesOn(int node) {
    return routes.entrySet().stream()
        .filter(it -> Routes.member(it.getValue().getLeg(), node) != null)
        .mapToLong(it -> sizes.get(it.getKey()))
        .sum();
  }

  /** After a loss it compares the disks of that zone, which keeps all its bytes. */
  private double fullestOverMean(IntToLongFunction disk, int lost) {
    var fills =
        IntStream.rangeClosed(1, NODES)
            .filter(node -> lost == 0 || (node != lost && node % 3 == lost % 3))
            .mapToDouble(node -> (double) bytesOn(node) / disk.applyAsLong(node))
            .summaryStatistics();
    return fills.getMax() / fills.getAverage();
  }

  private double meanPeers() {
    long pairs =
        routes.values().stream()
            .map(route -> Routes.nodes(route.getLeg()))
            .flatMap(
                nodes ->
                    nodes.stream()
                        .flatMap(
                            one ->
                                nodes.stream().filter(it -> it > one).map(it -> List.of(one, it))))
            .distinct()
            .count();
    return 2.0 * pairs / NODES;
  }
}
