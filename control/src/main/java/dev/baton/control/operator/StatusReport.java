package dev.baton.control.operator;

import dev.baton.control.placement.StrandedNotes;
import dev.baton.control.placement.Survey;
import dev.baton.control.salvage.RecoveredState;
import dev.baton.core.api.PartitionSummary.Health;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.history.StandIns;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts together a {@link RealmStatus} from one node's routes and links. */
public final class StatusReport {
  private static final int MAX_PROBLEMS = 100;

  private final Host host;
  private final CatalogCopy catalog;
  private final Replication replication;
  private final Map<Integer, Integer> leads = new HashMap<>();
  private final Map<Integer, Integer> seats = new HashMap<>();
  private final NodeLoads loads;
  private final HoldTally hold;
  private final List<RealmStatus.Problem> unavailable = new ArrayList<>();
  private final List<RealmStatus.Problem> lacking = new ArrayList<>();
  private final List<RealmStatus.Problem> degraded = new ArrayList<>();
  private final List<RealmStatus.Problem> tooFew = new ArrayList<>();
  private final List<RealmStatus.Problem> heldUp = new ArrayList<>();
  private int moving;

  public StatusReport(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
    this.loads = new NodeLoads(host);
    this.hold = new HoldTally(host.directory());
    this.replication = new Replication(host.directory(), catalog.content());
  }

  void build(Consumer<RealmStatus> done) {
    noteIfBlank();
    build(_ -> true, done);
  }

  /** A node on an empty disk knows of no partition, and must not say that all is well. */
  private void noteIfBlank() {
    List<String> informed =
        host.directory().nodes().stream()
            .filter(
                node ->
                    Stream.ofNullable(host.directory().nodeState(node.getId()))
                        .anyMatch(it -> it.getFeatureLevel() > 0))
            .map(NodeInfo::getAdminAddress)
            .toList();
    if (catalog.realmId() == 0 && !informed.isEmpty()) {
      unavailable.add(
          new RealmStatus.Problem(
              "catalog",
              "this node has yet to get a copy",
              "ask " + informed.getFirst() + "; if most disks are lost, run 'baton recover'"));
    }
  }

  /** The same, of only some partitions. */
  void build(Predicate<Survey.Item> counted, Consumer<RealmStatus> done) {
    new PartitionList(host, catalog)
        .forEach(
            item -> {
              if (counted.test(item)) {
                examine(item);
              }
            },
            () -> done.accept(summary()));
  }

  /** Of the partitions that have been examined so far. */
  public RealmStatus summary() {
    var stores = new LinkedHashMap<String, String>();
    catalog
        .content()
        .clusters()
        .forEach(cluster -> stores.put(cluster.getName(), cluster.getStore()));
    host.directory()
        .nodes()
        .forEach(node -> stores.putIfAbsent(node.getCluster(), node.getStore()));
    Collection<Topic> topics = catalog.topics();
    return new RealmStatus(
        host.node(),
        stage(host.node()),
        catalog.content().maintenance().featureLevel(),
        stores.entrySet().stream().map(entry -> cluster(entry.getKey(), entry.getValue())).toList(),
        topics.size(),
        topics.stream().mapToInt(Topic::getFirstLegsCount).sum(),
        host.directory().nodes().stream()
            .flatMap(node -> Stream.ofNullable(host.directory().nodeState(node.getId())))
            .mapToLong(NodeState::getScheduled)
            .sum(),
        unavailable.size(),
        lacking.size() + degraded.size() + tooFew.size(),
        moving,
        Stream.of(
                DiskProblems.full(host.directory()),
                host.peers().isAside() ? List.of(DiskProblems.aside(host.node())) : unavailable,
                heldUp,
                stranded(stores.keySet()),
                DiskProblems.unplaced(host, stores.keySet()),
                lacking,
                degraded,
                tooFew,
                DiskProblems.warnings(host.directory()))
            .flatMap(List::stream)
            .limit(MAX_PROBLEMS)
            .toList(),
        hold.lag(host.scheduler().wallClockMs()));
  }

  private List<RealmStatus.Problem> stranded(Collection<String> clusters) {
    return clusters.stream()
        .flatMap(cluster -> StrandedNotes.of(host.directory(), cluster).stream())
        .map(it -> new RealmStatus.Problem(RealmStatus.Problem.CLIENTS, it.cause(), it.remedy()))
        .toList();
  }

  public Health examine(Survey.Item item) {
    Route route = item.route();
    leads.merge(route.getLeader(), 1, Integer::sum);
    hold.add(route);
    List<Integer> lagging = loads.count(route);
    var down = new ArrayList<Integer>();
    var restarted = new ArrayList<Integer>();
    var cutOff = new ArrayList<Integer>();
    for (Member named : route.getLeg().getMembersList()) {
      seats.merge(named.getNode(), 1, Integer::sum);
      Member present = host.directory().incarnation(named.getNode());
      if (!named.equals(present)) {
        (present == null ? down : restarted).add(named.getNode());
      } else if (host.directory().isCut(route.getLeader(), named.getNode())) {
        cutOff.add(named.getNode());
      }
    }
    Collections.sort(down);
    Collections.sort(restarted);
    String name = item.name();
    TransactionProblems.of(host.directory(), item).ifPresent(heldUp::add);
    LostHistory lost = LostHistory.of(route, host.directory());
    boolean isLedOutOfReach =
        route.getOpen() && down.contains(route.getLeader()) && host.directory().isLed(route);
    RealmStatus.Problem belowMinInSync = ifBelowMinInSync(item, down);
    RealmStatus.Problem refusing = DiskProblems.ifRefusing(host.directory(), item);
    RealmStatus.Problem unstored = DiskProblems.ifDegraded(host.directory(), item);
    if (!Quorum.isUp(route.getLeg(), host.directory())) {
      unavailable.add(noQuorum(name, down, restarted));
      return Health.UNAVAILABLE;
    } else if (!item.topic().getDeleting()
        && RecoveredState.isFenced(route, catalog.floor(item.id()))) {
      unavailable.add(
          new RealmStatus.Problem(name, "its recovery is not finished", "run 'baton recover'"));
      return Health.UNAVAILABLE;
    } else if (refusing != null) {
      unavailable.add(refusing);
      return Health.UNAVAILABLE;
    } else if (isLedOutOfReach && belowMinInSync == null) {
      degraded.add(
          new RealmStatus.Problem(
              name,
              "its leader, node " + route.getLeader() + ", has no link with node " + host.node(),
              "mend that link"));
      return Health.MEMBER_DOWN;
    } else if (!isLedOutOfReach
        && (isSlowToOpen(item)
            || down.contains(route.getLeader())
            || host.directory().participant(route.getLeader(), item.id()) == null)) {
      unavailable.add(new RealmStatus.Problem(name, "a leader is taking over", ""));
      return Health.UNAVAILABLE;
    } else if (hasNoLease(route.getLeader()) && item.id().isData()) {
      unavailable.add(
          new RealmStatus.Problem(
              name,
              "its leader, node " + route.getLeader() + ", has no lease and turns clients away",
              KafkaReach.remedyForUnconfirmed(host.directory())));
      return Health.UNAVAILABLE;
    } else if (route.getUpstream().getPhase() == Upstream.Phase.ADOPTED
        && awaitsKafka(route.getLeader())) {
      unavailable.add(
          new RealmStatus.Problem(
              name,
              "it refuses writes until Kafka confirms that its topic still exists",
              "start Kafka or mend the links, or run baton abandon kafka if it is lost for good"));
      return Health.UNAVAILABLE;
    } else if (belowMinInSync != null) {
      unavailable.add(belowMinInSync);
      return Health.UNAVAILABLE;
    } else if (lost != null) {
      lacking.add(new RealmStatus.Problem(name, lost.cause(), lost.remedy()));
      return Health.MEMBER_DOWN;
    } else if (!down.isEmpty()) {
      degraded.add(
          new RealmStatus.Problem(
              name, "nodes " + down + " are down", "start them, or add a node to their zone"));
      return Health.MEMBER_DOWN;
    } else if (unstored != null) {
      degraded.add(unstored);
      return Health.MEMBER_DOWN;
    } else if (!cutOff.isEmpty()) {
      degraded.add(
          new RealmStatus.Problem(
              name,
              "its leader, node " + route.getLeader() + ", has no link with nodes " + cutOff,
              "mend that link"));
      return Health.MEMBER_DOWN;
    } else if (!restarted.isEmpty()) {
      degraded.add(
          new RealmStatus.Problem(
              name, "nodes " + restarted + " are catching up after a restart", ""));
      return Health.RECOVERING;
    } else if (!lagging.isEmpty()) {
      degraded.add(new RealmStatus.Problem(name, "nodes " + lagging + " have yet to catch up", ""));
      return Health.RECOVERING;
    } else if (host.routes().formerHoldersAreUp(route)) {
      moving++;
    } else if (route.getUnreleased()) {
      degraded.add(
          StandIns.expectsHolder(host.directory(), route)
              ? new RealmStatus.Problem(
                  name,
                  "history is being copied, or waits up to 5 minutes for nodes "
                      + Routes.formerNodes(route),
                  "start them; if they are gone for good, decommission them")
              : new RealmStatus.Problem(name, "history is being copied or checked", ""));
      return Health.RECOVERING;
    }
    Optional<String> shortfall = replication.shortfall(item);
    if (shortfall.isPresent()) {
      tooFew.add(
          new RealmStatus.Problem(
              name, shortfall.get(), "add nodes to " + route.getLeg().getCluster()));
      return Health.MEMBER_DOWN;
    }
    return Health.WELL;
  }

  private RealmStatus.@Nullable Problem ifBelowMinInSync(Survey.Item item, List<Integer> down) {
    int wanted = TopicSetting.minInSyncReplicas(item.topic());
    if (wanted == 0) {
      return null;
    }
    int leader = item.route().getLeader();
    List<Integer> members = Routes.nodes(item.route().getLeg());
    if (members.size() < wanted) {
      return new RealmStatus.Problem(
          item.name(),
          "it has " + members.size() + " replicas, which is fewer than its min.insync.replicas",
          "add nodes to its cluster, or lower that config");
    }
    List<Integer> missing = members.stream().filter(it -> lacks(leader, it)).sorted().toList();
    if (missing.isEmpty() || members.size() - missing.size() >= wanted) {
      return null;
    }
    String effect = ", which leaves fewer than its min.insync.replicas";
    return down.containsAll(missing)
        ? new RealmStatus.Problem(
            item.name(),
            "nodes " + missing + " are down" + effect,
            "start them, add a node to their zone, or lower that config")
        : new RealmStatus.Problem(
            item.name(),
            "its leader, node " + leader + ", has no link with nodes " + missing + effect,
            "mend that link, or lower that config");
  }

  /** Writes need the leader's links. This node's own stand in only where the leader is silent. */
  private boolean lacks(int leader, int member) {
    NodeDirectory directory = host.directory();
    if (member == host.node()) {
      return !directory.isUp(leader);
    }
    return member != leader
        && (directory.isUp(member)
            ? directory.isCut(leader, member)
            : leader == host.node() || !directory.reaches(leader, member));
  }

  private boolean hasNoLease(int node) {
    NodeState nodeState = host.directory().nodeState(node);
    return nodeState != null
        && nodeState.getStage() == NodeState.Stage.SERVING
        && nodeState.getLeaseLapsed();
  }

  private boolean awaitsKafka(int node) {
    NodeState nodeState = host.directory().nodeState(node);
    return nodeState != null && nodeState.getWritesAwaitKafka();
  }

  private boolean isLed(Route route) {
    return host.directory().isUp(route.getLeader())
        && Quorum.isUp(route.getLeg(), host.directory());
  }

  /** Requests are held across a seal, so clients notice only one that outlasts the hold. */
  private boolean isSlowToOpen(Survey.Item item) {
    return !item.route().getOpen() && !host.routes().wasSealedWithin(item.id(), Calls.MAX_HOLD_MS);
  }

  private static RealmStatus.Problem noQuorum(
      String name, List<Integer> down, List<Integer> restarted) {
    if (down.isEmpty()) {
      return new RealmStatus.Problem(
          name,
          "no quorum: most of nodes "
              + restarted
              + " are restored from backups, or have lost their disks",
          "start them on the disks that they had; if those are gone, run 'baton recover'");
    }
    String cause = "no quorum: nodes " + down + " are down";
    return new RealmStatus.Problem(
        name,
        restarted.isEmpty() ? cause : cause + ", and " + restarted + " restarted without them",
        "start nodes "
            + down
            + " (baton node --config FILE); if one is gone for good, start a node with its id and an empty data folder");
  }

  private RealmStatus.ClusterStatus cluster(String name, String store) {
    boolean retired = catalog.content().isRetired(name);
    Route control = host.routes().get(PartitionId.control(name));
    return new RealmStatus.ClusterStatus(
        name,
        store,
        retired,
        control != null && isLed(control) ? control.getLeader() : 0,
        host.directory().nodesOf(name).stream()
            .filter(node -> !retired || host.directory().isUp(node.getId()))
            .map(this::node)
            .toList(),
        loads.handoffsWaitFor(name));
  }

  private RealmStatus.NodeStatus node(NodeInfo node) {
    int id = node.getId();
    return new RealmStatus.NodeStatus(
        id,
        node.getZone(),
        node.getKafkaAddress(),
        node.getAdminAddress(),
        stage(id),
        leads.getOrDefault(id, 0),
        seats.getOrDefault(id, 0),
        duty(id),
        node.getBuild(),
        node.getMaxFeatureLevel(),
        host.directory().slowNodes().reason(id),
        loads.of(id));
  }

  private String duty(int node) {
    if (host.directory().duties().isLeaving(node)) {
      return host.directory().duties().of(node).name().toLowerCase(Locale.ROOT);
    }
    NodeState nodeState = host.directory().nodeState(node);
    boolean empty = nodeState == null || nodeState.getDrain() == NodeState.Drain.EMPTY;
    return !host.directory().isDraining(node) ? "" : empty ? "drained" : "draining";
  }

  private String stage(int node) {
    NodeState nodeState = host.directory().nodeState(node);
    if (hasNoLease(node)) {
      return "lapsed";
    }
    return nodeState == null ? "down" : nodeState.getStage().name().toLowerCase(Locale.ROOT);
  }
}
