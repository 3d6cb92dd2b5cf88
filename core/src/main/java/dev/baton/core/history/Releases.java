package dev.baton.core.history;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.ControlChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Release;
import dev.baton.core.proto.Route;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A leader's last step in a handoff. Once every member holds the history, it raises the floor in
 * each cluster that earlier members belong to, and only then commits the Release that lets them go.
 */
public final class Releases {
  /** A report for it takes the member's last one back. Earlier builds ignore it. */
  static final long NO_LEG = 0;

  private static final long RETRY_MS = 500;

  private record Reports(Replica replica, Leadership term, Set<Member> holders) {}

  private final Host host;
  private final Calls calls;
  private final Map<PartitionId, Reports> reports = new HashMap<>();

  public Releases(Host host, Calls calls) {
    this.host = host;
    this.calls = calls;
  }

  public void onLeading(Replica replica, Leadership term) {
    reports.put(replica.id(), new Reports(replica, term, new HashSet<>()));
    term.whenEnded(() -> reports.remove(replica.id()));
  }

  /** A report counts only for the leg, and from the incarnation, that it was made in. */
  public void onHeld(Member member, PartitionId partition, long leg) {
    Reports tally = reports.get(partition);
    if (tally == null) {
      return;
    }
    Route route = tally.replica().route();
    List<Member> members = route.getLeg().getMembersList();
    if (leg == NO_LEG && tally.holders().contains(member)) {
      // A fresh tally ends any release that is under way for this one.
      var others = new HashSet<>(tally.holders());
      others.remove(member);
      tally.holders().clear();
      reports.put(partition, new Reports(tally.replica(), tally.term(), others));
    } else if (leg == route.getLeg().getNumber()
        && route.getUnreleased()
        && members.contains(member)
        && tally.holders().add(member)
        && tally.holders().size() == members.size()) {
      raiseFloors(tally, route, 0);
    }
  }

  private void raiseFloors(Reports tally, Route route, int cluster) {
    if (!tally.term().takesWrites() || tally.holders().isEmpty()) {
      return;
    }
    if (cluster == route.getFormerCount() || tally.replica().id().isControl()) {
      release(tally);
      return;
    }
    // An abandoned cluster has no control left to tell.
    if (host.directory().isRetired(route.getFormer(cluster).getCluster())) {
      raiseFloors(tally, route, cluster + 1);
      return;
    }
    var floor =
        ControlChange.Floor.newBuilder()
            .setPartition(route.getPartition())
            .setLeg(route.getLeg().getNumber());
    calls.call(
        PartitionId.control(route.getFormer(cluster).getCluster()),
        Requests.write(
            Entry.newBuilder().setControlChange(ControlChange.newBuilder().setRaiseFloor(floor))),
        reply -> {
          if (Replies.isOk(reply)) {
            raiseFloors(tally, route, cluster + 1);
          } else {
            host.scheduler().after(RETRY_MS, () -> raiseFloors(tally, route, cluster));
          }
        });
  }

  private void release(Reports tally) {
    tally
        .term()
        .propose(
            Entry.newBuilder().setRelease(Release.getDefaultInstance()),
            reply -> {
              if (Replies.isOk(reply)) {
                host.observer().on(Observer.Event.RELEASED, tally.replica().id());
              }
            });
  }
}
