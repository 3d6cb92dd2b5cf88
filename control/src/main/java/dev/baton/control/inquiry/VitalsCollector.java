package dev.baton.control.inquiry;

import dev.baton.core.call.Calls;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.history.EarlyCopies;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Standing;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Vitals;
import dev.baton.core.state.DataContent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Takes this node's {@link Vitals}. All who ask during one pass over the replicas share it. */
public final class VitalsCollector {
  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final List<Consumer<Vitals>> waiting = new ArrayList<>();

  public VitalsCollector(Host host, Replicas replicas, CatalogCopy catalog, Calls calls) {
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.calls = calls;
  }

  void take(Consumer<Vitals> done) {
    waiting.add(done);
    if (waiting.size() == 1) {
      Vitals.Builder vitals = Vitals.newBuilder();
      Slices.run(
          host.scheduler(),
          replicas.all().iterator(),
          replica -> add(replica, vitals),
          () -> finish(vitals));
    }
  }

  private void add(Replica replica, Vitals.Builder vitals) {
    if (replica.isDropped() || !(replica.state().content() instanceof DataContent data)) {
      return;
    }
    if (replica.route().getUnreleased()
        ? replica.mayTakePart()
        : EarlyCopies.isDue(host, replica)) {
      vitals.setMissingBytes(vitals.getMissingBytes() + NodeCounter.missingBytes(host, replica));
    }
    if (replica.leadership() != null) {
      vitals.setLagPartitions(vitals.getLagPartitions() + 1);
      data.commits().all().forEach(commit -> addLag(replica, data, commit, vitals));
    }
  }

  private void addLag(Replica replica, DataContent data, Commit commit, Vitals.Builder vitals) {
    long lag = data.endOffset() - Math.max(commit.getOffset(), data.startOffset());
    if (!commit.hasOffset() || lag <= 0) {
      return;
    }
    vitals.setConsumerLagRecords(vitals.getConsumerLagRecords() + lag);
    Topic topic =
        lag > vitals.getWorstLag().getRecords() ? catalog.topic(replica.id().topic()) : null;
    if (topic != null) {
      vitals.setWorstLag(
          Vitals.Lag.newBuilder()
              .setGroup(commit.getGroup())
              .setPartition(topic.getName() + "-" + replica.id().index())
              .setRecords(lag));
    }
  }

  private void finish(Vitals.Builder vitals) {
    Standing standing = host.directory().standing();
    vitals
        .setNode(host.node())
        .setUptimeMs(host.directory().upForMs(host.node()))
        .setHeldRequests(calls.heldCalls())
        .setScheduled(standing.getScheduled())
        .setLoopLagMs(standing.getLagMs());
    host.observer().addVitals(vitals);
    List<Consumer<Vitals>> askers = List.copyOf(waiting);
    waiting.clear();
    Vitals own = vitals.build();
    askers.forEach(done -> done.accept(own));
  }
}
