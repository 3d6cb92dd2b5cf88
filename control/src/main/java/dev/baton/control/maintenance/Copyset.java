package dev.baton.control.maintenance;

import dev.baton.control.placement.Survey;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.List;

/**
 * Partitions that stand or fall together when nodes stop. Placement repeats the same few nodes, so
 * a realm has far fewer copysets than partitions.
 *
 * @param weight of all its partitions
 */
record Copyset(Survey.Item example, int partitions, long weight) {
  /** All that a copyset's partitions have in common, and so all that may be read of its route. */
  record Key(
      boolean control,
      int minInSync,
      String cluster,
      List<Member> members,
      int leader,
      boolean open,
      boolean unreleased,
      boolean lent,
      Seats planned,
      List<Seats> former,
      Seats standbys) {}

  static Copyset of(Survey.Item item) {
    return new Copyset(item, 1, Routes.weight(item.route()));
  }

  static Key keyOf(Survey.Item item) {
    Route route = item.route();
    return new Key(
        item.id().isControl(),
        TopicSetting.minInSyncReplicas(item.topic()),
        route.getLeg().getCluster(),
        route.getLeg().getMembersList(),
        route.getLeader(),
        route.getOpen(),
        route.getUnreleased(),
        route.hasLoan(),
        route.getPlanned(),
        route.getFormerList(),
        route.getStandbys());
  }

  Copyset plus(Copyset other) {
    return new Copyset(example, partitions + other.partitions, weight + other.weight);
  }

  Route route() {
    return example.route();
  }

  /** Zero unless the topic asks for more than a majority, and for no more than it has. */
  int minInSync() {
    int asked = TopicSetting.minInSyncReplicas(example.topic());
    int members = route().getLeg().getMembersCount();
    return asked > members / 2 + 1 && asked <= members ? asked : 0;
  }
}
