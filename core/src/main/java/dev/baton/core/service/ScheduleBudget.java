package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.HeapShare;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Records;
import dev.baton.core.service.StateSizes.Size;
import dev.baton.core.state.Schedule;

/** Counts a node's scheduled messages, for its status and to bound the memory of their index. */
final class ScheduleBudget {
  private final Host host;
  private final StateSizes sizes;
  private final StateRoom room;
  private final long limitBytes;
  private long nodeBytes;

  ScheduleBudget(Host host, StateSizes sizes, StateRoom room) {
    this.host = host;
    this.sizes = sizes;
    this.room = room;
    limitBytes = host.memory().limit(HeapShare.SCHEDULE_INDEX);
    sizes.onRecount(this::onRecount);
  }

  /** Counts the messages if there is room for them, here and on the partition's other nodes. */
  boolean admits(Replica replica, Records batch) {
    long share =
        Math.min(limitBytes / 2, Shares.least(host, replica.route(), NodeState::getScheduleShare));
    if (nodeBytes >= room.allowed(limitBytes)
        || replica.state().data().schedule().indexBytes() + 1 >= share) {
      return false;
    }
    nodeBytes += Schedule.indexBytesOf(batch);
    return true;
  }

  private void onRecount() {
    nodeBytes = sizes.total(Size.SCHEDULE_BYTES);
    long led = sizes.total(Size.SCHEDULED_MESSAGES);
    long allowed = room.allowed(limitBytes);
    // Past half of its room a node tells its leaders, as they may have larger heaps.
    long share = nodeBytes < allowed / 2 ? 0 : nodeBytes < allowed ? allowed / 2 : 1;
    NodeState own = host.directory().nodeState();
    if (led != own.getScheduled() || share != own.getScheduleShare()) {
      host.directory().setNodeState(own.toBuilder().setScheduled(led).setScheduleShare(share));
    }
  }
}
