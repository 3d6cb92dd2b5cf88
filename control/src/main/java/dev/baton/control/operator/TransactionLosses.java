package dev.baton.control.operator;

import dev.baton.control.salvage.Inventory;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Holdings.Copy;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What {@code recover} and {@code abandon} say about transactions. */
final class TransactionLosses {
  private static final int MAX_NAMED = 20;

  private TransactionLosses() {}

  /**
   * A clause for a lost partition's entry in the list, or nothing if the realm has had no
   * transactions. Its own first may be among the lost writes.
   *
   * @param log the copy that it goes on from, unless no log is left
   */
  static String describe(PartitionId partition, @Nullable Copy log, Inventory inventory) {
    if (!inventory.hasTransactions()) {
      return "";
    } else if (partition.topic() == PartitionId.GROUPS_TOPIC) {
      return "; its transactional producers are fenced, and their last transactions may be torn"
          + named(", such as ", inventory.openTransactionsOf(partition));
    } else if (!partition.isData()) {
      return "";
    }
    Copy.Transactions known =
        log == null ? Copy.Transactions.getDefaultInstance() : log.getTransactions();
    return "; transactions may be torn"
        + named(
            ", and from offset " + known.getStableOffset() + " on these may be aborted: ",
            known.getOpenList());
  }

  /** The same for a partition whose older records are written off. */
  static String describeGaps(List<Copy> copies) {
    return copies.stream().anyMatch(Copy::hasTransactions)
        ? "; transactions that are open there may be torn, and their earlier records hidden"
        : "";
  }

  /** Clients choose these ids, so no control character may reach a terminal or a log. */
  private static String named(String introduction, Collection<String> ids) {
    String others = ids.size() > MAX_NAMED ? " and others" : "";
    return ids.isEmpty()
        ? ""
        : ids.stream()
            .limit(MAX_NAMED)
            .map(id -> "'" + id.replaceAll("\\p{C}", "?") + "'")
            .collect(Collectors.joining(", ", introduction, others));
  }
}
