package dev.baton.sim.fault;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Script;
import dev.baton.sim.world.Step;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A spell of faults. Most kinds are left out of each storm, so that the others get to act in depth.
 * Some faults come at random times. Others are aimed: they hit a node within moments of a step,
 * such as sending a Seal, whose window is too short for chance to find.
 */
public final class Storm implements Witness {
  private static final int MAX_AIM_MICROS = 5_000;

  /** Even the worst storm has lulls, or nothing would ever reach a late phase. */
  private static final int MIN_AIM_GAP_MS = 100;

  private final Realm realm;
  private final FaultBound bound;
  private final Script.Actor actor;
  private final int longestMs;
  private final List<Fault> mix = new ArrayList<>();
  private final Set<Event> triggers = EnumSet.noneOf(Event.class);
  private final int meanGapMs;
  private final double aimChance;
  private final boolean aimsAtEntries;
  private long nextAimMs;
  private boolean over;

  public Storm(Realm realm, Dice dice, FaultBound bound) {
    this(realm, dice, bound, EnumSet.allOf(Fault.class));
  }

  public Storm(Realm realm, Dice dice, FaultBound bound, Set<Fault> kinds) {
    this.realm = realm;
    this.bound = bound;
    bound.chooseVictims();
    actor = realm.script().begin("storm", dice.fork());
    longestMs = dice.spread(500, 8_000);
    double share = dice.between(10, 60) / 100.0;
    for (Fault fault : kinds) {
      int weight = dice.chance(share) ? dice.between(1, 4) : 0;
      for (int i = 0; i < weight; i++) {
        mix.add(fault);
      }
    }
    if (bound.isBeyond()) {
      mix.addAll(List.of(Fault.EMPTY_DISK, Fault.EMPTY_DISK, Fault.EMPTY_DISK));
    } else if (mix.isEmpty()) {
      mix.add(dice.pick(List.copyOf(kinds)));
    }
    EnumSet.allOf(Event.class).stream().filter(event -> dice.chance(0.2)).forEach(triggers::add);
    meanGapMs = dice.spread(150, 3_000);
    aimChance = dice.chance(0.3) ? 0 : dice.spread(5, 300) / 1000.0;
    aimsAtEntries = dice.nextBoolean();
  }

  /** Runs the storm. Faults that are still in force at its end stay so. */
  public void rage(long durationMs) {
    realm.trace().headline("storm of " + durationMs + " ms: " + EnumSet.copyOf(mix));
    realm.addWitness(this);
    strikeLater();
    realm.timeline().runFor(durationMs);
    over = true;
  }

  @Override
  public void on(Member at, Event event, PartitionId partition) {
    if (!over && (triggers.contains(event) || actor.awaitsTriggers())) {
      aim(event.name(), at.getNode(), partition);
    }
  }

  @Override
  public void sent(Envelope envelope) {
    if (over || !(aimsAtEntries || actor.awaitsTriggers())) {
      return;
    }
    for (PeerMessage message : envelope.getMessagesList()) {
      for (Entry entry : message.getAppend().getEntriesList()) {
        if (entry.hasSeal() || entry.hasTrim() || entry.getUpstream().hasFront()) {
          PartitionId partition = PartitionId.unpack(message.getPartition());
          aim("sent " + entry.getBodyCase(), envelope.getFrom().getNode(), partition);
        }
      }
    }
  }

  private void aim(String event, int node, PartitionId partition) {
    actor.react(
        event + " of " + partition,
        MAX_AIM_MICROS,
        dice -> takesAim(dice, partition) ? Optional.of(dice.pick(mix).name()) : Optional.empty(),
        () -> !over,
        step -> strike(step, "n" + node));
  }

  /** The many group shards would otherwise draw nearly all the fire. */
  private boolean takesAim(Dice dice, PartitionId partition) {
    boolean shard = partition.topic() == PartitionId.GROUPS_TOPIC;
    long nowMs = realm.timeline().nowMs();
    if (nowMs < nextAimMs || !dice.chance(shard ? aimChance / 16 : aimChance)) {
      return false;
    }
    nextAimMs = nowMs + MIN_AIM_GAP_MS;
    return true;
  }

  private void strikeLater() {
    actor.next(
        meanGapMs,
        dice -> dice.pick(mix) + " " + dice.pick(realm.machines()),
        () -> !over,
        step -> {
          strike(step, step.word(1));
          strikeLater();
        });
  }

  private void strike(Step step, String target) {
    var saboteur = new Saboteur(realm, step.dice(), bound, longestMs, () -> !over);
    realm.named(target).ifPresent(it -> saboteur.strike(Fault.valueOf(step.word(0)), it));
  }
}
