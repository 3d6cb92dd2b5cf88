package dev.baton.faults.trial;

import dev.baton.core.api.PartitionStatus;
import dev.baton.faults.rig.Broken;
import dev.baton.faults.rig.Firewall;
import dev.baton.faults.rig.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Brings a fault, its aim and its moment together. */
public final class Striker {
  private static final int MAX_ATTEMPTS = 300;

  /** Long enough for a seal in flight to commit, and too short for anyone to be taken for dead. */
  private static final Duration PIN_TIME = Duration.ofMillis(150);

  private final Trial trial;
  private final Scout scout;
  private final Firewall pin = new Firewall("baton_faults_pin");

  Striker(Trial trial, Scout scout) {
    this.trial = trial;
    this.scout = scout;
  }

  /**
   * Strikes in whatever state the latest move is, at a partition in mid-handoff if there is one.
   */
  public List<Node> now(Fault fault, Aim aim) throws Exception {
    if (fault.damagesDisk()) {
      trial.watch.awaitClean();
    }
    if (aim == Aim.ANY_NODE) {
      // A realm that is already broken may not answer.
      List<Node> nodes = trial.realm.nodes();
      return strike(fault, aim.toString(), List.of(nodes.get(trial.random.nextInt(nodes.size()))));
    }
    scout.look(trial.realm.awake());
    PartitionStatus subject =
        scout
            .any(each -> !Phase.PLANNED.holds(each) && !Phase.RELEASED.holds(each))
            .or(() -> scout.any(_ -> true))
            .orElseThrow(() -> new Broken("status shows no partition in the move"));
    return strike(fault, aim + " (" + trial.watch.phases() + ")", scout.find(aim, subject));
  }

  /**
   * Starts a move from a clean realm, and strikes while a partition is in the phase.
   *
   * <p>A fleeting phase is pinned: for an instant the target hears nothing from the source, which
   * stops each handoff where it is. If that has caught no partition in the phase, it tries again.
   */
  public List<Node> during(Phase phase, Fault fault, Aim aim) throws Exception {
    turnMove(phase);
    try {
      for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
        trial.watch.sleep(Duration.ofMillis(300 + trial.random.nextInt(100)));
        Optional<PartitionStatus> subject = catchIn(phase);
        if (subject.isPresent()) {
          String whom = "%s, with %s %s".formatted(aim, subject.get().name(), phase);
          return strike(fault, whom, scout.find(aim, subject.get()));
        }
        pin.clear();
        if (scout.any(Phase.PLANNED::holds).isEmpty()) {
          turnMove(phase);
        }
      }
    } finally {
      pin.clear();
    }
    throw new Broken("no partition was caught " + phase);
  }

  public void at(Fault fault, Node victim) throws Exception {
    strike(fault, "by name", List.of(victim));
  }

  private void turnMove(Phase phase) throws IOException, InterruptedException {
    String home = trial.settle();
    scout.look(trial.realm.nodes());
    trial.moveFrom(home, phase.handoffsPerSecond, phase.copyBytesPerSecond);
  }

  private Optional<PartitionStatus> catchIn(Phase phase) throws IOException, InterruptedException {
    List<Node> source = trial.realm.cluster(trial.source());
    if (phase.isFleeting()) {
      pin.cutOneWay(source, trial.realm.cluster(trial.target()));
      trial.watch.sleep(PIN_TIME);
    }
    scout.look(source);
    return scout.any(phase::holds);
  }

  private List<Node> strike(Fault fault, String whom, List<Node> aimedAt) throws Exception {
    List<Node> victims = fault.damagesDisk() ? trial.damage.withinBound(aimedAt) : aimedAt;
    trial.log.note("%s %s: %s".formatted(fault, victims, whom));
    fault.inject(trial, victims);
    return victims;
  }
}
