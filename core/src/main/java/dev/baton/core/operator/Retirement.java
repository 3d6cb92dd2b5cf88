package dev.baton.core.operator;

import dev.baton.core.call.CatalogCopy;
import dev.baton.core.control.MoveScope;
import dev.baton.core.control.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Standing;
import dev.baton.core.proto.Status;
import dev.baton.core.state.CatalogContent;
import java.util.function.Consumer;

/**
 * Decides whether a cluster may be switched off for good.
 *
 * <p>Routes can be old, yet the check is safe. A partition that has recorded the move refuses every
 * earlier plan, and the catalog takes the retirement only if no topic or move has changed since.
 */
final class Retirement {
  private static final long POLL_MS = 50;
  private static final int POLLS = 40;

  private final Host host;
  private final CatalogCopy catalog;

  Retirement(Host host, CatalogCopy catalog) {
    this.host = host;
    this.catalog = catalog;
  }

  void retire(String cluster, Consumer<Reply> done) {
    Consumer<Reply> recorded =
        reply -> {
          if (Replies.isOk(reply)) {
            awaitNodes(cluster, POLLS, done);
          } else {
            done.accept(reply);
          }
        };
    if (catalog.content().isRetired(cluster)) {
      recorded.accept(Replies.OK);
      return;
    }
    catalog.confirm(
        confirmed -> {
          Reply verdict = Replies.isOk(confirmed) ? verdict(cluster) : confirmed;
          if (Replies.isOk(verdict)) {
            var retire =
                CatalogChange.Retire.newBuilder()
                    .setCluster(cluster)
                    .setCheckedVersion(catalog.version());
            catalog.change(CatalogChange.newBuilder().setRetire(retire), recorded);
          } else {
            done.accept(verdict);
          }
        });
  }

  private Reply verdict(String cluster) {
    CatalogContent content = catalog.content();
    if (content.clusters().stream().noneMatch(known -> known.getName().equals(cluster))) {
      return Replies.refused("no cluster is named " + cluster);
    }
    if (!MoveScope.takesEverythingFrom(content.move(), cluster)) {
      return Replies.refused(
          "first move everything away: baton move start --from " + cluster + " --to OTHER");
    }
    var scope = new MoveScope(content.move());
    long partitions =
        Survey.of(content, host.routes()).stream()
            .map(Survey.Item::route)
            .filter(route -> !route.getDeleted() && scope.phase(route) != MoveScope.Phase.RELEASED)
            .count();
    if (partitions > 0) {
      return content.move().getState() == Move.State.PAUSED
          ? Replies.refused("the move is paused with " + partitions + " partitions not released")
          : Replies.of(
              Status.NOT_YET, partitions + " partitions are not yet released from " + cluster);
    }
    int clients =
        host.directory().standingsOf(cluster).mapToInt(Standing::getDependentClients).sum();
    return clients == 0
        ? Replies.OK
        : Replies.of(Status.NOT_YET, clients + " client connections still depend on " + cluster);
  }

  /** Waits until the cluster's running nodes have their retirement on disk. */
  private void awaitNodes(String cluster, int pollsLeft, Consumer<Reply> done) {
    if (host.directory()
        .standingsOf(cluster)
        .allMatch(standing -> standing.getStage() == Standing.Stage.RETIRED)) {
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
