package dev.baton.sim.adoption;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Upstream;
import dev.baton.sim.Scenario;
import dev.baton.sim.fault.FaultBound;
import dev.baton.sim.fault.Storm;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One seed's adoption. Through a storm on both sides, an operator cuts, returns and hands over each
 * partition again and again. Afterwards each is cut, returned if it can be, cut and released.
 */
public final class AdoptionRun implements Witness {
  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final Adoption stage;
  private final boolean fenceLeaks;
  private final int directGapMs;
  private final double aimChance;
  private final Set<PartitionId> wantedOnBaton = new HashSet<>();
  private final Map<PartitionId, Long> lastSeen = new HashMap<>();
  private boolean raging;

  public AdoptionRun(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.realm = scenario.realm();
    this.dice = dice;
    stage = new Adoption(scenario, dice.fork(), dice.between(1, 3), Map.of());
    fenceLeaks = dice.chance(0.15);
    directGapMs = dice.spread(1_000, 30_000);
    aimChance = dice.nextBoolean() ? 0 : 0.5;
  }

  public void play() {
    realm.addWitness(this);
    for (PartitionId partition : stage.partitions()) {
      for (int i = dice.spread(1, 300) - 1; i > 0; i--) {
        stage.writeDirectly(partition, _ -> {});
      }
      stage.sendWish(partition, Upstream.Wish.newBuilder());
      stage.follow(partition);
      if (dice.chance(0.2)) {
        stage.kafka().log(partition).reject(it -> it.number() % 23 == 22);
      }
    }
    startWriters();
    rage();
    stage.check();

    startWriters();
    stage.partitions().forEach(stage::cut);
    scenario.runFor(dice.spread(1, 1_000));
    stage.partitions().forEach(stage::front);
    scenario.runFor(dice.spread(1, 1_000));
    stage.partitions().forEach(stage::cut);
    stage.check();

    startWriters();
    stage.partitions().forEach(stage::release);
    scenario.runFor(dice.spread(1, 500));
    stage.partitions().forEach(it -> stage.writeDirectly(it, _ -> {}));
    stage.check();
  }

  /** Counts each step once, and may have Kafka's leader fail just after it. */
  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (entry.getUpstream().hasFront() && index > lastSeen.getOrDefault(partition, 0L)) {
      lastSeen.put(partition, index);
      String step = entry.getUpstream().getFront().getStepCase().name();
      realm.trace().count("adoption: " + step + (raging ? " in a storm" : ""));
      if (raging && dice.chance(aimChance)) {
        realm.timeline().afterMs(dice.spread(1, 30), () -> failOver(partition));
      }
    }
  }

  private void startWriters() {
    for (PartitionId partition : stage.partitions()) {
      for (int i = dice.between(1, 4); i > 0; i--) {
        (dice.chance(0.6) ? stage.idempotentWriter(partition) : stage.plainWriter(partition))
            .writeEvery(dice.spread(40, 600));
      }
    }
  }

  private void rage() {
    raging = true;
    scenario.clients().setFlaky(dice.nextBoolean());
    every(100, this::steer);
    every(dice.spread(1_000, 8_000), this::changeMind);
    every(dice.spread(700, 20_000), this::handOver);
    every(dice.spread(1_500, 30_000), this::failOver);
    every(dice.spread(1_500, 30_000), _ -> changeWeather());
    every(10_000, this::stallFollower);
    every(directGapMs, partition -> stage.writeDirectly(partition, _ -> {}));
    int durationMs = dice.between(8_000, 25_000);
    if (dice.chance(0.2)) {
      scenario.runFor(durationMs);
    } else {
      new Storm(realm, dice.fork(), new FaultBound(realm, dice.fork(), false)).rage(durationMs);
    }
    raging = false;
    scenario.clients().setFlaky(false);
    stage.kafka().setWeather(ModelKafka.Weather.CLEAR);
    stage.partitions().forEach(it -> stage.kafka().log(it).reject(_ -> false));
    realm.heal();
    realm.demandAllServing(60_000);
    for (PartitionId partition : stage.partitions()) {
      if (!stage.upstream(partition).hasWish()) {
        stage.front(partition);
      }
    }
  }

  /** Does that to one partition after another, at random times while the storm lasts. */
  private void every(int meanMs, Consumer<PartitionId> action) {
    realm
        .timeline()
        .afterMs(
            dice.between(1, 2 * meanMs),
            () -> {
              if (raging) {
                PartitionId partition = dice.pick(stage.partitions());
                if (realm.serving().stream().anyMatch(it -> it.broker().route(partition) != null)) {
                  action.accept(partition);
                }
                every(meanMs, action);
              }
            });
  }

  private void changeMind(PartitionId partition) {
    if (!wantedOnBaton.remove(partition)) {
      wantedOnBaton.add(partition);
    }
  }

  private void steer(PartitionId partition) {
    Upstream now = stage.upstream(partition);
    if (wantedOnBaton.contains(partition)) {
      stage.stepTowardsCut(partition, fenceLeaks);
    } else if (now.getWish().getOnBaton() || !now.hasWish()) {
      stage.sendWish(partition, Upstream.Wish.newBuilder());
    } else if (now.getPhase() == Upstream.Phase.SHADOWING) {
      stage.kafka().log(partition).setFenced(false);
    }
  }

  private void handOver(PartitionId partition) {
    var nodes = new ArrayList<>(Routes.nodes(scenario.route(partition).getLeg()));
    int leader = dice.pick(realm.machines()).id();
    int leaving = nodes.contains(leader) ? leader : dice.pick(nodes);
    nodes.removeIf(it -> it == leaving);
    nodes.addFirst(leader);
    stage.sendPlan(partition, nodes);
  }

  private void failOver(PartitionId partition) {
    stage.kafka().log(partition).failOver(dice.spread(1, 4_000));
  }

  private void stallFollower(PartitionId partition) {
    KafkaLog log = stage.kafka().log(partition);
    log.stallFollower(true);
    realm.timeline().afterMs(dice.spread(10, 5_000), () -> log.stallFollower(false));
  }

  private void changeWeather() {
    stage
        .kafka()
        .setWeather(
            dice.nextBoolean()
                ? ModelKafka.Weather.CLEAR
                : new ModelKafka.Weather(mishap(), mishap(), dice.spread(10, 8_000)));
  }

  private double mishap() {
    return dice.nextBoolean() ? 0 : dice.spread(2, 200) / 1000.0;
  }
}
