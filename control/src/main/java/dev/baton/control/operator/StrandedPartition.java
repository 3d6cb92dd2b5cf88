package dev.baton.control.operator;

import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.NextLeg;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.api.Losses.Kind;
import dev.baton.core.api.Losses.Loss;
import dev.baton.core.api.MissedWrites;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.LastWord;
import dev.baton.core.proto.Route;
import dev.baton.core.state.CatalogContent;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition that went down with a lost cluster, and how it goes on in another. It is to {@code
 * abandon} what {@link LostPartition} is to {@code recover}.
 *
 * @param terms the order, without its round and its next leg
 * @param best the best copy, unless no log is left
 * @param chosen the node that starts it again
 * @param isStale whether some node has deleted a later copy, of which its files may hold records
 * @param transactions see {@link TransactionLosses#describe}
 */
record StrandedPartition(
    Survey.Item item,
    Inquiry.Salvage terms,
    @Nullable Copy best,
    List<Integer> holders,
    int chosen,
    boolean isStale,
    String transactions) {

  /**
   * @param route that of the leg that was lost
   * @param copies those that are not blank, the best first
   * @param heirNodes one of them starts it if no disk has anything of it
   */
  static StrandedPartition of(
      Survey.Item item,
      Route route,
      List<Copy> copies,
      Inventory inventory,
      CatalogContent catalog,
      List<Integer> heirNodes) {
    Copy best = copies.isEmpty() ? null : copies.getFirst();
    Inquiry.Salvage.Builder terms =
        Inquiry.Salvage.newBuilder()
            .setLost(route)
            .setIndex(best == null ? -1 : best.getIndex())
            .addAllSpans(best == null ? List.of() : best.getSpansList())
            .setHighestLeg(RecoveryJumps.highestLeg(route, catalog))
            .setLeapTimeS(RecoveryJumps.timeS(route, catalog, inventory.agreedClockMs().orElse(0)))
            .setFewUntimedLeaps(RecoveryJumps.hasFewUntimed(catalog))
            .setLeavesGap(true);
    copies.stream()
        .filter(Copy::hasLastWord)
        .map(Copy::getLastWord)
        .max(Comparator.comparingLong(LastWord::getEndOffset).thenComparingLong(LastWord::getAtMs))
        .ifPresent(terms::setLastWord);
    long end = best == null ? 0 : best.getCommittedOffset();
    Optional<Copy> stray = inventory.bestStray(route).filter(it -> it.getCommittedOffset() > end);
    List<Integer> holders = copies.stream().map(Copy::getNode).toList();
    if (stray.isPresent() || inventory.copies(item.id()).stream().anyMatch(Copy::getStoresMore)) {
      holders =
          Stream.concat(holders.stream(), inventory.holders(item.id()).stream())
              .distinct()
              .toList();
      terms.addAllSurveyed(holders);
    }
    int chosen;
    if (best != null) {
      chosen = best.getNode();
    } else if (!holders.isEmpty()) {
      chosen = stray.map(Copy::getNode).orElse(holders.getFirst());
    } else {
      chosen =
          heirNodes.get(Math.floorMod(item.id().topic() + item.id().index(), heirNodes.size()));
    }
    return new StrandedPartition(
        item,
        terms.build(),
        best,
        holders,
        chosen,
        best != null && inventory.departedAt(item.id()) > best.getIndex(),
        TransactionLosses.describe(item.id(), best, inventory));
  }

  /**
   * @param placer that of the chosen node's cluster
   */
  Inquiry.Salvage.Builder order(Placer placer, NodeDirectory directory) {
    int count = placer.replicas(item.id(), item.topic().getReplicas());
    List<Integer> nodes = placer.choose(count, List.of(chosen), holders, _ -> true);
    return terms.toBuilder()
        .setNext(Placer.firstLeg(placer.seat(nodes, chosen), directory::incarnation));
  }

  /** The other nodes whose stores may have records that must not pass for the next leg's. */
  List<Integer> erasers(Inquiry.SalvageOrBuilder order, List<Integer> survivors) {
    var nodes = new TreeSet<>(isStale ? survivors : holders);
    nodes.addAll(Routes.nodes(order.getNext()));
    nodes.remove(chosen);
    return List.copyOf(nodes);
  }

  /**
   * @param now whether it goes on in this round. Until then its next offset rises with the clock
   * @param lacksEarlier whether no survivor has some of the records before the best copy's end
   */
  Loss describe(boolean now, boolean lacksEarlier) {
    long end = best == null || !item.id().isData() ? 0 : best.getSpansList().getLast().getEnd();
    String next = NextLeg.of(terms).resumeOffset(end) + (now ? "" : " or later");
    MissedWrites missed = MissedWrites.of(terms.getLastWord(), end, lacksEarlier);
    String detail;
    if (best != null) {
      String further = terms.getSurveyedCount() > 0 ? ", or further if a store goes further" : "";
      String offsets =
          ", at offset %s%s, without the latest commits, deletions and scheduled messages; %s; next offset %s"
              .formatted(end, further, missed.describe(), next);
      detail = "goes on from the copy on node " + chosen + (item.id().isData() ? offsets : "");
    } else if (!holders.isEmpty()) {
      detail =
          "has no log, and goes on at offset 0, or as far as the stores of nodes %s go, without its commits, deletions and scheduled messages; next offset %s"
              .formatted(holders, next);
    } else {
      detail =
          item.id().isData()
              ? "starts empty at offset " + next
              : "its groups' members must join again";
    }
    Kind kind = holders.isEmpty() ? Kind.EVERYTHING : Kind.LATEST_WRITES;
    return new Loss(
        item.name(),
        kind,
        detail + transactions,
        best != null && item.id().isData() ? missed : null);
  }
}
