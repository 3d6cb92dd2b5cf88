package dev.baton.groups.routing;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.Moment;
import dev.baton.groups.request.Term;
import java.util.ArrayList;
import java.util.List;

/** A client's connection, as the groups know it. It lasts as long as the connection. */
public final class GroupClient {
  private final Origin origin;

  /** A consumer has one, and an admin client at most one for each shard. */
  private final List<Lane> lanes = new ArrayList<>(1);

  /**
   * @param id random, and unique in the realm
   * @param host its IP address
   * @param user whom it has logged in as, or empty
   * @param opened before its first answer
   */
  public GroupClient(
      long id, String host, String user, boolean isJava, Moment opened, long openedAtWallMs) {
    origin =
        Origin.newBuilder()
            .setConnection(id)
            .setClientHost(host)
            .setUser(user)
            .setJava(isJava)
            .setOpenedAtMs(opened.ms())
            .setNumber(opened.number())
            .setAliveAtMs(opened.ms())
            .setConnectedAtMs(openedAtWallMs)
            .build();
  }

  public Lane lane(PartitionId shard, Broker broker, Directory directory) {
    for (int i = 0; i < lanes.size(); i++) {
      if (lanes.get(i).shard().equals(shard)) {
        return lanes.get(i);
      }
    }
    var own = origin.toBuilder().setNode(broker.self().getId());
    Term term = directory.lastLocalTerm(shard);
    if (term != null && term.openedAtMs() <= own.getOpenedAtMs()) {
      own.setAfterEpoch(term.epoch()).setAfterCounter(term.counterAt(own.getOpenedAtMs()));
    }
    own.setJustArrived(own.getAfterCounter() == 0 || directory.localCoordinator(shard) == null);
    var lane = new Lane(broker, directory, shard, own.build());
    lanes.add(lane);
    return lane;
  }
}
