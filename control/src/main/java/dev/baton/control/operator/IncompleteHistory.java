package dev.baton.control.operator;

import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.Inventory;
import dev.baton.control.salvage.LostRecords;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.OffsetRange;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A partition with records that no disk holds, though every node is up.
 *
 * @param certain whether it has a leader, and its holes are older than every answer to the poll.
 *     Else they may just be writes that came after some of those
 * @param needsSearch see {@link WriteOffs#needsSearch}
 * @param transactions see {@link TransactionLosses#describeGaps}
 */
record IncompleteHistory(
    Survey.Item item,
    List<LostRecords> records,
    boolean certain,
    List<Integer> holders,
    boolean needsSearch,
    String transactions) {
  static Optional<IncompleteHistory> of(
      Survey.Item item, Inventory inventory, Set<Route> routesBefore) {
    Route route = item.route();
    List<Copy> copies = inventory.copies(item.id());
    Optional<Copy> leader =
        copies.stream()
            .filter(
                it ->
                    it.getNode() == route.getLeader()
                        && it.getLeading()
                        && it.getRoute().equals(route))
            .findAny();
    boolean certain =
        leader.isPresent() && routesBefore.contains(route) && !inventory.awaitsStrays(route);
    return leader
        .or(() -> inventory.best(item.id()))
        .filter(_ -> !route.getDeleted())
        .flatMap(reference -> of(item, inventory, LostRecords.in(reference, copies), certain));
  }

  /**
   * The same for history that was still on a lost cluster.
   *
   * @param stranded whether its leg was lost too. One that lives has its own writes, though copies
   *     that were described at different moments may not
   */
  static Optional<IncompleteHistory> ofMoved(
      Survey.Item item, Inventory inventory, List<Copy> bestFirst, boolean stranded) {
    if (bestFirst.isEmpty()) {
      return Optional.empty();
    }
    Map<Long, Long> movedEnds =
        bestFirst.getFirst().getSpansList().stream()
            .collect(Collectors.toMap(Holdings.Span::getKey, Holdings.Span::getMovedEnd));
    List<LostRecords> records =
        LostRecords.in(bestFirst.getFirst(), bestFirst).stream()
            .filter(
                it ->
                    stranded
                        || it.chunk().getEndOffset()
                            <= movedEnds.getOrDefault(it.key().packed(), 0L))
            .toList();
    return of(item, inventory, records, !stranded);
  }

  private static Optional<IncompleteHistory> of(
      Survey.Item item, Inventory inventory, List<LostRecords> records, boolean certain) {
    return records.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new IncompleteHistory(
                item,
                records,
                certain,
                inventory.holders(item.id()),
                WriteOffs.needsSearch(item, inventory),
                TransactionLosses.describeGaps(inventory.copies(item.id()))));
  }

  /** The part of it that is in these chunks, if any. */
  Optional<IncompleteHistory> only(Predicate<LostRecords> chunks) {
    List<LostRecords> part = records.stream().filter(chunks).toList();
    return part.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new IncompleteHistory(item, part, certain, holders, needsSearch, transactions));
  }

  RecoveryPlan.Partition describe(boolean recovered) {
    List<OffsetRange> offsets =
        records.stream().filter(it -> !it.isScheduled()).flatMap(it -> it.lost().stream()).toList();
    String scheduled =
        records.stream().anyMatch(LostRecords::isScheduled) ? "some scheduled messages" : "";
    String lost =
        Stream.of(LostRecords.describe(records), scheduled)
            .filter(it -> !it.isEmpty())
            .collect(Collectors.joining(" and "));
    return new RecoveryPlan.Partition(
        item.name(),
        0,
        offsets.isEmpty() ? -1 : offsets.getFirst().getFrom(),
        offsets.isEmpty() ? -1 : offsets.getLast().getTo(),
        lost
            + ", which no disk holds"
            + WriteOffs.reservation(needsSearch && !recovered)
            + transactions,
        recovered);
  }
}
