package dev.baton.cli.timetable;

import dev.baton.cli.console.Deadline;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.usage.Recorder;
import dev.baton.cli.usage.Sample;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.server.AdminClient;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Starts this host's nodes, records their usage, and gives them their faults and restarts. */
final class NodePart implements Part {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** The controller is chosen so long before its kill, or a late host would kill its successor. */
  private static final Duration CHOICE_LEAD = Duration.ofSeconds(4);

  /** The status of an upgrade takes a census of the realm. */
  private static final Duration UPGRADE_POLL = Duration.ofSeconds(2);

  private final HostRun run;
  private final Fleet fleet;
  private final Cues cues;
  private final LocalRealm realm;
  private final List<LocalNode> nodes;
  private final Firewall firewall;
  private final Map<Integer, Sample> latest = new ConcurrentHashMap<>();

  NodePart(HostRun run, Cues cues, RealmFolder folder) throws IOException {
    this.run = run;
    this.fleet = run.fleet();
    this.cues = cues;
    this.realm = new LocalRealm(folder);
    this.nodes = fleet.plan().install(run.host(), folder);
    this.firewall = new Firewall(run.host(), nodes.getFirst().id(), fleet.nodes());
  }

  @Override
  public void play() throws IOException, InterruptedException, AdminException {
    boolean hasFaults = run.timetable().steps().contains(Step.FORWARD);
    if (hasFaults && (hostsVictim(Fault.POWER_LOSS) || hostsVictim(Fault.CUT))) {
      firewall.check();
    }
    realm.launch(nodes);
    try (var usage =
            new PrintWriter(
                Files.newBufferedWriter(run.file("usage"), StandardCharsets.UTF_8), true);
        var _ = new Recorder(nodes, fleet.access(), SAMPLE_INTERVAL, it -> keep(it, usage))) {
      if (hasFaults && awaitStep(Step.FORWARD)) {
        Instant began = cues.since();
        for (Fault fault : Fault.values()) {
          inject(fault, began.plus(run.timetable().faultGap().multipliedBy(fault.place)));
        }
      }
      while (!cues.isSourceRetired() && !isOver()) {
        Thread.sleep(POLL);
      }
      if (cues.isSourceRetired()) {
        realm.stop(own(fleet.source()));
      }
      if (awaitStep(Step.UPGRADE)) {
        restartWhenDue();
      }
      awaitNoClients();
    }
  }

  /** The load drains and is checked after the last step, so the caller must not stop nodes yet. */
  private void awaitNoClients() throws InterruptedException {
    Deadline limit = Deadline.after(run.timetable().stepLimit());
    while (nodes.stream().anyMatch(this::mayHaveClients) && !limit.hasPassed()) {
      Thread.sleep(SAMPLE_INTERVAL);
    }
  }

  private boolean mayHaveClients(LocalNode node) {
    return node.process().isRunning() && !isZero(node, "connections");
  }

  private void keep(Sample sample, PrintWriter usage) {
    usage.println(sample);
    latest.put(sample.node(), sample);
    cues.observe(Instant.now(), sample.values());
  }

  /** A host whose nodes are all stopped hears no more cues, and has no more to do. */
  private boolean isOver() {
    cues.observe(Instant.now(), Map.of());
    return cues.isOver(Instant.now()) || (cues.isSourceRetired() && own(fleet.target()).isEmpty());
  }

  private boolean awaitStep(Step step) throws InterruptedException {
    while (cues.step().compareTo(step) < 0 && !isOver()) {
      Thread.sleep(POLL);
    }
    return !isOver();
  }

  private void inject(Fault fault, Instant time)
      throws IOException, InterruptedException, AdminException {
    Part.sleepUntil(time.minus(CHOICE_LEAD));
    if (isOver() || !hostsVictim(fault)) {
      return;
    }
    List<LocalNode> killed =
        switch (fault) {
          case KILL_SOURCE -> own(fleet.source()).subList(0, 1);
          case KILL_TARGETS_CONTROLLER -> ownController();
          case POWER_LOSS -> nodes;
          case CUT -> List.of();
        };
    boolean silent = fault == Fault.POWER_LOSS || fault == Fault.CUT;
    if (!silent && killed.isEmpty()) {
      return;
    }
    Part.sleepUntil(time);
    run.say(fault + ", which kills " + killed.stream().map(LocalNode::id).toList());
    if (silent) {
      firewall.cut();
    }
    try {
      realm.kill(killed);
      Thread.sleep(fault.lasts);
    } finally {
      if (silent) {
        firewall.heal();
      }
    }
    realm.launch(killed);
  }

  private boolean hostsVictim(Fault fault) {
    return switch (fault) {
      case KILL_SOURCE -> isOwn(fleet.cluster(fleet.source()).getFirst());
      case KILL_TARGETS_CONTROLLER -> !own(fleet.target()).isEmpty();
      case POWER_LOSS -> isOwn(fleet.cluster(fleet.target()).getLast());
      case CUT -> isOwn(fleet.cluster(fleet.source()).getLast());
    };
  }

  private List<LocalNode> ownController() throws IOException, InterruptedException, AdminException {
    int controller =
        ownAdmin().obtain(AdminClient::status).clusters().stream()
            .filter(cluster -> cluster.name().equals(fleet.target()))
            .findFirst()
            .orElseThrow()
            .controller();
    return nodes.stream().filter(node -> node.id() == controller).toList();
  }

  /** Only a node that is drained can be due, so the other hosts do not ask. */
  private void restartWhenDue() throws IOException, InterruptedException {
    Set<Integer> restarted = new HashSet<>();
    var maintenance = new MaintenanceClient(ownAdmin().client());
    while (!isOver()) {
      List<LocalNode> drained =
          own(fleet.target()).stream()
              .filter(node -> !restarted.contains(node.id()) && isZero(node, "led"))
              .toList();
      try {
        List<UpgradeStatus.Restart> named =
            drained.isEmpty() ? List.of() : maintenance.upgradeStatus().restart();
        List<LocalNode> due =
            drained.stream()
                .filter(node -> named.stream().anyMatch(it -> it.id() == node.id()))
                .toList();
        realm.stop(due);
        realm.launch(due);
        due.forEach(node -> restarted.add(node.id()));
      } catch (AdminException unanswered) {
        run.say("no status of the upgrade: " + unanswered.getMessage());
      }
      Thread.sleep(UPGRADE_POLL);
    }
  }

  private boolean isZero(LocalNode node, String gauge) {
    Sample sample = latest.get(node.id());
    return sample != null && sample.values().getOrDefault(gauge, -1L) == 0;
  }

  private Admin ownAdmin() throws IOException {
    return Admin.connect(List.of(own(fleet.target()).getFirst().advertisedAdmin()), fleet.access());
  }

  private boolean isOwn(LocalNode planned) {
    return nodes.stream().anyMatch(node -> node.id() == planned.id());
  }

  private List<LocalNode> own(String cluster) {
    return nodes.stream().filter(node -> node.cluster().equals(cluster)).toList();
  }
}
