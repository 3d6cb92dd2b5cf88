package dev.baton.control.operator;

import dev.baton.control.clients.ClientGate;
import dev.baton.control.inquiry.Census;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.move.MoveScope;
import dev.baton.control.placement.Survey;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Decides whether a cluster may be switched off for good.
 *
 * <p>Routes can be old, yet the check is safe. A partition that has recorded the move refuses every
 * earlier plan, and the catalog takes the retirement only if nothing since can have brought one
 * back.
 */
final class Retirement {
  static final Reply HELD =
      Replies.refused("the move is held; once its report is clean, run baton move release");

  private static final long POLL_MS = 50;
  private static final long COUNT_PATIENCE_MS = 1_000;
  private static final int POLLS = 40;
  private static final int DATA_CHECKS = 6;
  private static final long BETWEEN_DATA_CHECKS_MS = 250;

  private final Host host;
  private final CatalogCopy catalog;
  private final Inquiries inquiries;

  Retirement(Host host, CatalogCopy catalog, Inquiries inquiries) {
    this.inquiries = inquiries;
    this.host = host;
    this.catalog = catalog;
  }

  void retire(String cluster, List<Risk> accept, Consumer<Reply> done) {
    if (catalog.content().isRetired(cluster)) {
      awaitNodes(cluster, POLLS, done);
    } else {
      catalog.confirm(Replies.then(_ -> checkAndRecord(cluster, accept, done), done));
    }
  }

  private void checkAndRecord(String cluster, List<Risk> accept, Consumer<Reply> done) {
    Reply verdict = checkMove(cluster);
    if (!Replies.isOk(verdict)) {
      done.accept(verdict);
      return;
    }
    // Taken before the checks, so that a change while they run voids them.
    var retire =
        CatalogChange.Retire.newBuilder().setCluster(cluster).setCheckedVersion(catalog.version());
    Consumer<Reply> recorded = Replies.then(_ -> awaitNodes(cluster, POLLS, done), done);
    Runnable record = () -> catalog.change(CatalogChange.newBuilder().setRetire(retire), recorded);
    Runnable askClients =
        () -> unlessHarmful(cluster, accept, () -> checkClients(cluster, record, done), done);
    checkData(
        cluster,
        accept,
        Survey.existing(catalog.content()),
        DATA_CHECKS,
        Replies.then(_ -> checkBlocks(askClients, done), done));
  }

  private Reply checkMove(String cluster) {
    CatalogContent content = catalog.content();
    if (content.clusters().stream().noneMatch(known -> known.getName().equals(cluster))) {
      return Replies.refused("no cluster is named " + cluster);
    }
    if (!MoveScope.takesEverythingFrom(content.move(), cluster)) {
      return notEmptied(cluster);
    }
    return content.move().getHold() ? HELD : Replies.OK;
  }

  static Reply notEmptied(String cluster) {
    return Replies.refused(
        "first move everything away: baton move start --from " + cluster + " --to OTHER");
  }

  /**
   * A partition that has just been created has yet to record the move, and there may always be such
   * a one. So those that exist are given a moment, and later ones are left to the catalog.
   */
  private void checkData(
      String cluster,
      List<Risk> accept,
      Predicate<PartitionId> checked,
      int triesLeft,
      Consumer<Reply> done) {
    var remains = new Remains(cluster);
    Slices.run(
        host.scheduler(),
        Survey.lazily(catalog.content(), host.routes()),
        item -> {
          if (checked.test(item.id())) {
            remains.add(item);
          }
        },
        () -> {
          if (remains.unreleased > 0 && remains.unreleased == remains.untold && triesLeft > 1) {
            host.scheduler()
                .after(
                    BETWEEN_DATA_CHECKS_MS,
                    () -> checkData(cluster, accept, checked, triesLeft - 1, done));
          } else {
            done.accept(remains.verdict(accept));
          }
        });
  }

  /** What the partitions still have of the cluster, or had there and lack now. */
  private final class Remains {
    private final String cluster;
    private final MoveScope scope = new MoveScope(catalog.content().move());
    private final Replication replication = new Replication(host.directory(), catalog.content());
    private final List<Survey.Item> weakened = new ArrayList<>();
    private int unreleased;
    private int untold;
    private boolean someStay;

    Remains(String cluster) {
      this.cluster = cluster;
    }

    void add(Survey.Item item) {
      if (item.route().getDeleted()) {
        return;
      }
      someStay |= !item.topic().getDeleting() && !scope.selects(item);
      unreleased += scope.phase(item.route()) == MoveScope.Phase.RELEASED ? 0 : 1;
      untold += scope.isOnSource(item) || scope.isKnownTo(item.route()) ? 0 : 1;
      if (replication.lostByMoving(item).isPresent()) {
        weakened.add(item);
      }
    }

    Reply verdict(List<Risk> accept) {
      if (someStay) {
        return notEmptied(cluster);
      }
      if (unreleased > 0) {
        return scope.move().getState() == Move.State.PAUSED
            ? Replies.refused("the move is paused with " + unreleased + " partitions not released")
            : Replies.of(
                Status.NOT_YET, unreleased + " partitions are not yet released from " + cluster);
      }
      if (weakened.isEmpty() || accept.contains(Risk.REPLICATION)) {
        return Replies.OK;
      }
      Survey.Item first = weakened.getFirst();
      return Replies.refused(
          "%s partitions have lost replicas, such as %s: %s; add nodes to %s, or to retire anyway, add --accept replication"
              .formatted(
                  weakened.size(),
                  first.name(),
                  replication.lostByMoving(first).orElseThrow(),
                  scope.move().getTo()));
    }
  }

  /** A user may have been blocked since the move began. */
  private void checkBlocks(Runnable passed, Consumer<Reply> failed) {
    Move move = catalog.content().move();
    inquiries.count(
        move,
        false,
        COUNT_PATIENCE_MS,
        counts ->
            new BlocksLeftBehind(host.directory(), catalog.access(), move, counts)
                .describe()
                .map(Replies::refused)
                .ifPresentOrElse(failed, passed));
  }

  /** This comes first, since nodes send their last clients away once they are asked for those. */
  private void unlessHarmful(
      String cluster, List<Risk> accept, Runnable passed, Consumer<Reply> failed) {
    List<Integer> nodes = host.directory().nodesOf(cluster).stream().map(NodeInfo::getId).toList();
    var gate = new ClientGate(host, catalog, inquiries);
    Consumer<Reply> conclude = Replies.then(_ -> passed.run(), failed);
    gate.checkLastStop(
        "retire",
        nodes,
        accept,
        Replies.then(
            _ -> gate.checkArrivals("retire", Status.NOT_YET, cluster, accept, conclude), failed));
  }

  /** The nodes are asked now, since a quick move can end before their heartbeats count anyone. */
  private void checkClients(String cluster, Runnable passed, Consumer<Reply> failed) {
    Census.take(
        host,
        catalog::content,
        inquiries,
        List.of(),
        it -> checkClients(cluster, it, passed, failed));
  }

  /** A node that only others reach still has its clients. */
  private void checkClients(
      String cluster, Census census, Runnable passed, Consumer<Reply> failed) {
    List<NodeInfo> nodes = host.directory().nodesOf(cluster);
    inquiries.statsToRetire(
        nodes,
        answers -> {
          List<Integer> up = nodes.stream().map(NodeInfo::getId).filter(census::isRunning).toList();
          int lately =
              host.directory().nodeStatesOf(cluster).mapToInt(NodeState::getDependentClients).sum();
          Reply verdict = DependentClients.verdict(cluster, up, answers, lately);
          if (Replies.isOk(verdict)) {
            passed.run();
          } else {
            failed.accept(verdict);
          }
        });
  }

  /** Waits until the cluster's running nodes have their retirement on disk. */
  private void awaitNodes(String cluster, int pollsLeft, Consumer<Reply> done) {
    if (host.directory()
        .nodeStatesOf(cluster)
        .allMatch(nodeState -> nodeState.getStage() == NodeState.Stage.RETIRED)) {
      done.accept(Replies.OK);
    } else if (pollsLeft == 0) {
      done.accept(
          Replies.of(
              Status.NOT_YET, "some nodes of " + cluster + " have yet to hear that it is retired"));
    } else {
      host.scheduler().after(POLL_MS, () -> awaitNodes(cluster, pollsLeft - 1, done));
    }
  }
}
