package dev.baton.core.service;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.call.Calls;
import dev.baton.core.call.Service;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.compaction.Compaction;
import dev.baton.core.compaction.Compactions;
import dev.baton.core.history.PacedQueue;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataFolder;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Starts the right service whenever this node begins to lead a partition. */
public final class LeaderServices {
  private record Led(
      Replica replica,
      Leadership term,
      MemberClocks clocks,
      RetentionChecks checks,
      Retention retention,
      DataService service)
      implements Compaction.Leader {
    @Override
    public long passedMs() {
      return clocks.agedToMs();
    }

    @Override
    public ClockSteps clockSteps() {
      return clocks.steps();
    }

    @Override
    public long appendMs() {
      return clocks.appendMs();
    }

    @Override
    public void holdRetentionFor(Runnable pass) {
      retention.yieldTo(pass);
    }

    @Override
    public void makeRoomAmong(List<Chunk> held) {
      retention.makeRoomAmong(held);
    }

    @Override
    public void resumeRetention() {
      retention.resume();
    }

    @Override
    public void whenConfigIsConfirmed(Runnable action) {
      checks.whenConfirmed(action);
    }
  }

  private final Host host;
  private final Reader reader;
  private final Budgets budgets;
  private final RetentionChecks retentionChecks;
  private final RealmClock realmClock;
  private final KafkaTopicChecks kafkaTopicChecks;
  private final Compactions compactions;
  private final PacedQueue importedHistory;
  private final Fronts fronts;
  private final Calls calls;
  private final CatalogCopy catalog;
  private final Broker broker;
  private final GroupShard.CoordinatorFactory coordinators;
  private final Map<PartitionId, Led> led = new LinkedHashMap<>();
  private final List<Runnable> awaitingCatalog = new ArrayList<>();
  private final Map<PartitionId, Runnable> awaitingLevel = new LinkedHashMap<>();
  private boolean catalogIsCurrent;

  public LeaderServices(
      Host host,
      Replicas replicas,
      Reader reader,
      Compactions compactions,
      PacedQueue importedHistory,
      Calls calls,
      CatalogCopy catalog,
      Broker broker,
      GroupShard.CoordinatorFactory coordinators,
      DataFolder folder,
      ProducerLimits producerLimits) {
    this.host = host;
    this.reader = reader;
    this.budgets = Budgets.of(host, replicas, producerLimits);
    this.realmClock = new RealmClock(host, catalog, folder);
    this.retentionChecks = new RetentionChecks(host, catalog);
    this.kafkaTopicChecks = new KafkaTopicChecks(host, catalog);
    this.compactions = compactions;
    this.importedHistory = importedHistory;
    this.fronts = new Fronts(host, calls, reader, catalog, broker, budgets.producers().gaps());
    this.calls = calls;
    this.catalog = catalog;
    this.broker = broker;
    this.coordinators = coordinators;
  }

  public void start() {
    realmClock.start();
  }

  public void onLeading(Replica replica, Leadership term) {
    PartitionId partition = replica.id();
    if (partition.isData() && !host.directory().hasOldestLevel()) {
      awaitingLevel.put(partition, () -> onLeading(replica, term));
      term.whenEnded(() -> awaitingLevel.remove(partition));
    } else if (partition.isData()) {
      var clocks = new MemberClocks(host, term.members(), realmClock);
      var open = new OpenTransactions(host, replica, term, calls);
      var retention = new Retention(host, replica, term, clocks, retentionChecks, open);
      var scheduledDelivery =
          new ScheduledDelivery(
              host, replica, term, reader, clocks, retention, budgets.deliveries().open(term));
      var parts =
          new Led(
              replica,
              term,
              clocks,
              retentionChecks,
              retention,
              new DataService(
                  host,
                  calls,
                  reader,
                  new LedPartition(replica, term, clocks, open, retention, scheduledDelivery),
                  budgets));
      led.put(partition, parts);
      term.whenEnded(
          () -> {
            led.remove(partition);
            compactions.stop(partition);
          });
      configure(partition, parts);
      Service service = replica.route().hasUpstream() ? withUpstream(parts) : parts.service();
      calls.serve(partition, term, new ClientTrims(partition, compactions, service));
    } else if (partition.equals(PartitionId.CATALOG)) {
      term.whenOpen(() -> calls.serve(partition, term, new CatalogService(host, replica, term)));
    } else if (partition.topic() != PartitionId.GROUPS_TOPIC) {
      calls.serve(partition, term, new LogService(term));
    } else if (catalogIsCurrent) {
      openShard(replica, term);
    } else {
      awaitingCatalog.add(() -> openShard(replica, term));
    }
  }

  /** An old copy of the catalog could hide a topic from its groups, so coordinators wait. */
  public void onCatalogCurrent() {
    catalogIsCurrent = true;
    awaitingCatalog.forEach(Runnable::run);
    awaitingCatalog.clear();
  }

  /** A partition's services write what only the oldest level allows, so they wait for it. */
  public void onLevelChanged() {
    if (host.directory().hasOldestLevel()) {
      List<Runnable> due = List.copyOf(awaitingLevel.values());
      awaitingLevel.clear();
      due.forEach(Runnable::run);
    }
  }

  public void onCatalogChanged() {
    led.forEach(this::configure);
    host.directory().setCatalogVersion(catalog.version());
  }

  private void configure(PartitionId partition, Led parts) {
    Topic topic = catalog.topic(partition.topic());
    if (topic == null) {
      return;
    }
    parts.service().configure(topic);
    parts.retention().configure(topic);
    compactions.configure(parts.replica(), parts.term(), parts, topic);
  }

  private Service withUpstream(Led parts) {
    Replica replica = parts.replica();
    Leadership term = parts.term();
    var steps =
        new UpstreamSteps(
            host,
            replica,
            term,
            parts.clocks(),
            parts.retention(),
            budgets.writes().open(term),
            importedHistory);
    return replica.route().getUpstream().getFronted()
        ? new FrontService(new FrontedPartition(fronts, replica, term, steps), parts.service())
        : new UpstreamService(host, replica, term, parts.service(), steps, kafkaTopicChecks);
  }

  private void openShard(Replica replica, Leadership term) {
    term.whenOpen(
        () -> {
          var service = new ShardService(host, replica, term, broker, budgets.groups());
          service.open(coordinators, () -> calls.serve(replica.id(), term, service));
        });
  }
}
