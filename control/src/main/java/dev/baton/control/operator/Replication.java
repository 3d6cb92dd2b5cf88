package dev.baton.control.operator;

import dev.baton.core.model.TopicSetting;
import dev.baton.control.controller.Survey;
import dev.baton.core.proto.Topic;

/** Whether a partition has the members that its topic asks for. A small cluster gives it fewer. */
final class Replication {
  private Replication() {}

  static boolean isShort(Survey.Item item) {
    return item.id().isData() && members(item) < wanted(item);
  }

  static String shortfall(Survey.Item item) {
    return "it has %s of the %s replicas that its topic needs"
        .formatted(members(item), wanted(item));
  }

  static int members(Survey.Item item) {
    return item.route().getLeg().getMembersCount();
  }

  /** A topic that left the number to Baton was promised what it got at first. */
  private static int wanted(Survey.Item item) {
    Topic topic = item.topic();
    int asked =
        topic.getReplicas() > 0
            ? topic.getReplicas()
            : topic.getFirstLegs(item.id().index()).getMembersCount();
    return Math.max(asked, TopicSetting.minInSyncReplicas(topic));
  }
}
