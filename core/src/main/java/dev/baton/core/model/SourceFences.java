package dev.baton.core.model;

import dev.baton.core.proto.AclRecord;
import dev.baton.core.proto.GroupOrder;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;

/** How the catalog folds what Baton has done to the ACLs and groups of a Kafka, as its client. */
public final class SourceFences {
  private SourceFences() {}

  /** A change that rests on another version changes nothing. */
  public static AclRecord apply(AclRecord record, AclRecord.Change change) {
    if (change.getSeenVersion() != record.getVersion()) {
      return record;
    }
    AclRecord more = change.getEnter();
    AclRecord less = change.getStrike();
    return AclRecord.newBuilder()
        .setVersion(record.getVersion() + 1)
        .setLastChange(change.getId())
        .addAllClosedTopics(
            edit(
                record.getClosedTopicsList(),
                more.getClosedTopicsList(),
                less.getClosedTopicsList()))
        .addAllAdded(edit(record.getAddedList(), more.getAddedList(), less.getAddedList()))
        .addAllSetAside(
            edit(record.getSetAsideList(), more.getSetAsideList(), less.getSetAsideList()))
        .build();
  }

  /** Within a move, groups are admitted, then all taken or handed back, and never the reverse. */
  public static GroupOrder later(GroupOrder present, GroupOrder next) {
    boolean isLater =
        next.getMoveId() == present.getMoveId()
            ? next.getKindValue() > present.getKindValue()
            : next.getMoveId() > present.getMoveId();
    return isLater ? next : present;
  }

  public static boolean admitsGroups(GroupOrder order) {
    return order.getKind() == GroupOrder.Kind.ADMIT || order.getKind() == GroupOrder.Kind.ALL_TAKEN;
  }

  private static <T> Collection<T> edit(List<T> present, List<T> more, List<T> less) {
    var all = new LinkedHashSet<>(present);
    all.addAll(more);
    less.forEach(all::remove);
    return all;
  }
}
