package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Sizes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Unplaced;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Places partitions on paper as a controller would, so that a command can be refused before it has
 * begun what cannot fit. It gives the reason if one finds no room.
 */
public final class PlacementTrial {
  /** Each placement looks at every node, and a plan must answer within seconds. */
  private static final int MAX_PARTITIONS_TIMES_NODES = 600_000;

  private final Host host;
  private final CatalogContent catalog;
  private final Placer placer;
  private final List<Integer> leaving;

  /** {@code leaving} are nodes that the trial does without. */
  public PlacementTrial(
      Host host,
      CatalogContent catalog,
      String cluster,
      DiskReports reports,
      List<Integer> leaving) {
    this.host = host;
    this.catalog = catalog;
    this.leaving = leaving;
    placer = new Placer(cluster, host.directory(), reports, leaving);
  }

  /** Brings the largest partitions to the cluster. The caller checks that the total fits. */
  public void move(Predicate<Survey.Item> moves, Consumer<Optional<String>> done) {
    int nodes = Math.max(1, host.directory().nodesOf(placer.cluster()).size());
    run(moves, placer::expect, this::bring, MAX_PARTITIONS_TIMES_NODES / nodes, done);
  }

  /** Finds other nodes for the seats of those that leave, or have begun to. */
  public void decommission(Consumer<Optional<String>> done) {
    placer.disks().expectCompression();
    run(this::losesASeat, _ -> {}, this::reseat, Integer.MAX_VALUE, done);
  }

  /** What to tell an operator. */
  public static String describe(Unplaced unplaced, String cluster) {
    return "%s needs %s of disk, and too few nodes of %s have that much room beside their other partitions"
        .formatted(unplaced.getPartition(), Sizes.text(unplaced.getBytes()), cluster);
  }

  private void run(
      Predicate<Survey.Item> isToPlace,
      Consumer<Survey.Item> announce,
      Consumer<Survey.Item> place,
      int limit,
      Consumer<Optional<String>> done) {
    var items = new ArrayList<Survey.Item>();
    Runnable conclude =
        () ->
            done.accept(
                placer.unplaced().stream().findFirst().map(it -> describe(it, placer.cluster())));
    Slices.run(
        host.scheduler(),
        Survey.lazily(catalog, host.routes()),
        item -> {
          placer.count(item.route());
          if (placer.bytes(item) > 0 && !item.topic().getDeleting() && isToPlace.test(item)) {
            items.add(item);
            announce.accept(item);
          }
        },
        () -> {
          items.sort(Comparator.comparingLong(placer::bytes).reversed());
          Slices.run(host.scheduler(), items.stream().limit(limit).iterator(), place, conclude);
        });
  }

  private void bring(Survey.Item item) {
    List<Integer> chosen =
        Routes.isPlannedOn(item.route(), placer.cluster()) ? List.of() : placer.chooseForMove(item);
    if (!chosen.isEmpty()) {
      placer.seatNewcomer(item.route(), chosen);
    }
  }

  private boolean losesASeat(Survey.Item item) {
    return item.route().getLeg().getCluster().equals(placer.cluster())
        && !item.route().hasPlanned()
        && !Routes.nodes(item.route().getLeg()).stream().allMatch(this::stays);
  }

  private void reseat(Survey.Item item) {
    int count = placer.replicas(item.id(), item.topic().getReplicas());
    List<Integer> staying =
        Routes.nodes(item.route().getLeg()).stream().filter(this::stays).toList();
    List<Integer> chosen =
        placer.chooseWithRoom(
            item,
            Unplaced.Purpose.DECOMMISSION,
            count,
            List.of(),
            staying,
            node -> staying.contains(node) || host.directory().isUp(node));
    if (count > 0 && chosen.size() == count) {
      placer.reassign(item.route(), chosen, chosen.getFirst());
    }
  }

  private boolean stays(int node) {
    return !leaving.contains(node) && !host.directory().duties().isLeaving(node);
  }
}
