package dev.baton.sim.fault;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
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
  private final Dice dice;
  private final Saboteur saboteur;
  private final List<Fault> mix = new ArrayList<>();
  private final Set<Event> triggers = EnumSet.noneOf(Event.class);
  private final int meanGapMs;
  private final double aimChance;
  private final boolean aimsAtSeals;
  private long nextAimMs;
  private boolean over;

  public Storm(Realm realm, Dice dice, FaultBound bound) {
    this(realm, dice, bound, EnumSet.allOf(Fault.class));
  }

  public Storm(Realm realm, Dice dice, FaultBound bound, Set<Fault> kinds) {
    this.realm = realm;
    this.dice = dice;
    bound.chooseVictims();
    saboteur = new Saboteur(realm, dice.fork(), bound);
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
    aimsAtSeals = dice.nextBoolean();
  }

  /** Runs the storm. Faults that are still in force at its end stay so. */
  public void rage(long durationMs) {
    realm.trace().headline("storm of " + durationMs + " ms: " + EnumSet.copyOf(mix));
    realm.addWitness(this);
    strikeLater();
    realm.timeline().runFor(durationMs);
    over = true;
    saboteur.stop();
  }

  @Override
  public void on(Member at, Event event, PartitionId partition) {
    if (triggers.contains(event)) {
      aim(at.getNode(), partition);
    }
  }

  @Override
  public void sent(Envelope envelope) {
    if (over || !aimsAtSeals) {
      return;
    }
    for (PeerMessage message : envelope.getMessagesList()) {
      if (message.getAppend().getEntriesList().stream().anyMatch(Entry::hasSeal)) {
        aim(envelope.getFrom().getNode(), PartitionId.unpack(message.getPartition()));
      }
    }
  }

  /** The many group shards would otherwise draw nearly all the fire. */
  private void aim(int node, PartitionId partition) {
    boolean shard = partition.topic() == PartitionId.GROUPS_TOPIC;
    long nowMs = realm.timeline().nowMs();
    if (over || nowMs < nextAimMs || !dice.chance(shard ? aimChance / 16 : aimChance)) {
      return;
    }
    nextAimMs = nowMs + MIN_AIM_GAP_MS;
    Machine target = realm.machine(node);
    realm
        .timeline()
        .afterMicros(dice.spread(1, MAX_AIM_MICROS), () -> saboteur.strike(dice.pick(mix), target));
  }

  private void strikeLater() {
    realm
        .timeline()
        .afterMicros(
            dice.nextLong(2_000L * meanGapMs),
            () -> {
              if (!over) {
                saboteur.strike(dice.pick(mix), dice.pick(realm.machines()));
                strikeLater();
              }
            });
  }
}
