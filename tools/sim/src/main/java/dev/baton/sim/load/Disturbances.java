package dev.baton.sim.load;

import dev.baton.sim.crowd.Crowd;
import dev.baton.sim.hardware.DataCenter;
import dev.baton.sim.hardware.Host;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Timeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Storms, surges, kills and weak hosts. A seed's control gets the same as its move. */
final class Disturbances {
  private static final long STORM_MS = 2_000;
  private static final long WEAK_MS = 10_000;
  private static final long FIRST_KILL_MS = 5_000;
  private static final long BETWEEN_KILLS_MS = 3_000;

  /** A reaction that comes so soon after a node's fault has ended is still put down to it. */
  private static final long AFTERMATH_MS = 3_000;

  /** Killed nodes, and when. */
  record Kill(int node, int second) {}

  private final LoadOptions options;
  private final Realm realm;
  private final Timeline timeline;
  private final DataCenter center;
  private final Dice dice;
  private final Map<Integer, Long> faultyUntilMs = new HashMap<>();
  private final List<Kill> kills = new ArrayList<>();
  private List<String> notes = new ArrayList<>();
  private long startMs;
  private long disturbedUntilMs;
  private long askedAtMs;
  private boolean ended;

  Disturbances(LoadOptions options, Realm realm, DataCenter center, Dice dice) {
    this.options = options;
    this.realm = realm;
    this.center = center;
    this.dice = dice;
    timeline = realm.timeline();
  }

  void start(Crowd crowd, double usualRate) {
    startMs = timeline.nowMs();
    if (options.stormAt >= 0) {
      after(options.stormAt * 1_000L, () -> storm(crowd));
    }
    for (int i = 0; i < options.kills; i++) {
      int turn = i;
      after(
          FIRST_KILL_MS + i * (options.awaySeconds * 1_000L + BETWEEN_KILLS_MS),
          () -> kill(turn, crowd));
    }
    if (options.weakHosts > 0) {
      weakenInTurn();
    }
    if (options.weakNode != 0) {
      faultyUntilMs.put(options.weakNode, Long.MAX_VALUE / 2);
      note("the host of n" + options.weakNode + " is weak");
      center.hostOf(options.weakNode).ration(Set.copyOf(options.weakIn), options.weakShare);
    }
    if (options.halvedSeconds > 0) {
      weaken(realm.machines(), options.halvedSeconds * 1_000L, () -> {});
      begin("all hosts are weak", options.halvedSeconds * 1_000L);
    }
    if (options.surgeSeconds > 0) {
      surge(crowd, usualRate);
    }
  }

  /** Starts no more, and starts the nodes that are away. */
  void end() {
    ended = true;
    realm.machines().forEach(Machine::start);
  }

  void note(String text) {
    notes.add(text);
  }

  List<Kill> kills() {
    return kills;
  }

  boolean hasSingledOut(int node) {
    return timeline.nowMs() < faultyUntilMs.getOrDefault(node, 0L) + AFTERMATH_MS;
  }

  /** Since the last call. */
  boolean takeWhetherAny() {
    boolean any = disturbedUntilMs > askedAtMs;
    askedAtMs = timeline.nowMs();
    return any;
  }

  List<String> takeNotes() {
    List<String> taken = notes;
    notes = new ArrayList<>();
    return taken;
  }

  private void storm(Crowd crowd) {
    begin("every producer reconnects", STORM_MS);
    crowd.storm();
  }

  private void kill(int turn, Crowd crowd) {
    List<Machine> cluster =
        realm.cluster(turn % 2 == 0 || options.newNodes == 0 ? Layout.OLD : Layout.NEW);
    Machine node = cluster.get(turn / 2 % cluster.size());
    long awayMs = options.awaySeconds * 1_000L;
    begin(node + " is killed", awayMs);
    kills.add(new Kill(node.id(), (int) ((timeline.nowMs() - startMs) / 1_000)));
    faultyUntilMs.put(node.id(), timeline.nowMs() + awayMs);
    node.kill();
    crowd.onKilled(node);
    after(awayMs, node::start);
  }

  private void weakenInTurn() {
    var nodes = new ArrayList<>(realm.machines());
    Collections.shuffle(nodes, dice);
    List<Machine> weak = nodes.stream().limit(options.weakHosts).toList();
    List<Host> hosts = weak.stream().map(it -> center.hostOf(it.id())).toList();
    nodes.stream()
        .filter(it -> hosts.contains(center.hostOf(it.id())))
        .forEach(it -> faultyUntilMs.merge(it.id(), timeline.nowMs() + WEAK_MS, Math::max));
    begin("the hosts of " + weak + " are weak", WEAK_MS);
    weaken(weak, WEAK_MS, this::weakenInTurn);
  }

  private void weaken(List<Machine> nodes, long forMs, Runnable then) {
    nodes.forEach(
        it -> center.hostOf(it.id()).ration(Set.copyOf(options.weakIn), options.weakShare));
    after(
        forMs,
        () -> {
          nodes.forEach(it -> center.hostOf(it.id()).ration(Set.of(), 1));
          then.run();
        });
  }

  private void surge(Crowd crowd, double usualRate) {
    int seconds = options.surgeSeconds;
    begin("the rate rises to " + options.surgeFactor + " times", seconds * 1_000L);
    for (int second = 0; second < seconds; second++) {
      double part = options.ramp ? (second + 1.0) / seconds : 1;
      after(
          second * 1_000L, () -> crowd.setRate(usualRate * (1 + part * (options.surgeFactor - 1))));
    }
    after(seconds * 1_000L, () -> crowd.setRate(usualRate));
  }

  private void begin(String what, long forMs) {
    note(what);
    disturbedUntilMs = Math.max(disturbedUntilMs, timeline.nowMs() + forMs);
  }

  /** Just after that time, so that it falls into the second that then begins. */
  private void after(long ms, Runnable action) {
    timeline.afterMicros(
        ms * 1_000 + 1,
        () -> {
          if (!ended) {
            action.run();
          }
        });
  }
}
