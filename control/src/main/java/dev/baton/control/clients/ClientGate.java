package dev.baton.control.clients;

import dev.baton.control.inquiry.Census;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.placement.StrandedNotes;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Refuses to take nodes out of service while that would make a connected client lose, skip or
 * reorder records. It only asks, so it runs before the step sends any client away.
 */
public record ClientGate(Host host, CatalogCopy catalog, Inquiries inquiries) {
  /**
   * Answers {@code OK} if the nodes may stop.
   *
   * @param step a verb for the refusal, such as "drain"
   */
  public void checkStop(String step, List<Integer> nodes, List<Risk> accept, Consumer<Reply> done) {
    checkUnlessAccepted(step, Risks.OF_RESTART, nodes, accept, done);
  }

  /** The same for nodes that will never serve again. */
  public void checkLastStop(
      String step, List<Integer> nodes, List<Risk> accept, Consumer<Reply> done) {
    checkUnlessAccepted(step, Risks.OF_STOP, nodes, accept, done);
  }

  private void checkUnlessAccepted(
      String step,
      Set<ClientRisk> risks,
      List<Integer> nodes,
      List<Risk> accept,
      Consumer<Reply> done) {
    if (accept.contains(Risk.CLIENTS)) {
      done.accept(Replies.OK);
    } else {
      checkStop(step, risks, Set.copyOf(nodes), nodes, done);
    }
  }

  /**
   * Answers {@code OK} if every client that the cluster has sent on has arrived, or has gone.
   *
   * @param ifStranded the answer while one is known to be stranded, and not just late
   */
  public void checkArrivals(
      String step, Status ifStranded, String cluster, List<Risk> accept, Consumer<Reply> done) {
    if (accept.contains(Risk.CLIENTS)) {
      done.accept(Replies.OK);
      return;
    }
    List<Integer> nodes = ClientPoll.idsOf(host.directory().nodesOf(cluster));
    var harmed = new Harmed();
    new ClientPoll(host, inquiries, nodes, true)
        .forEach(
            client -> {
              Set<ClientRisk> harms = client.risks();
              harms.retainAll(Risks.OF_LEAVING);
              harmed.add(client, withLostListener(harms, client, nodes));
            },
            () -> {
              // A stranded client that is trying the other cluster again may have no connection.
              var stranded = StrandedNotes.of(host.directory(), cluster);
              if (!harmed.isEmpty()) {
                done.accept(
                    Replies.of(
                        stranded.isPresent() ? ifStranded : Status.NOT_YET, harmed.refusal(step)));
              } else if (stranded.isPresent()) {
                done.accept(Replies.of(ifStranded, Harmed.refusal(stranded.get().cause(), step)));
              } else {
                done.accept(Replies.OK);
              }
            });
  }

  /** Other nodes are asked only for the groups of fragile fetchers, so a slow one bars nothing. */
  private void checkStop(
      String step,
      Set<ClientRisk> risks,
      Set<Integer> stopping,
      List<Integer> asked,
      Consumer<Reply> done) {
    var poll = new ClientPoll(host, inquiries, asked, true);
    var harmed = new Harmed();
    var fetchers = new ArrayList<RealmClient>(1);
    poll.forEach(
        client -> {
          harmed.add(
              client, withLostListener(client.harmsOfStopping(stopping, risks), client, stopping));
          if (fetchers.isEmpty() && client.records().anyMatch(ClientRecord::getFragileFetch)) {
            fetchers.add(client);
          }
        },
        () -> {
          List<Integer> all = ClientPoll.idsOf(catalog.content().maintenance().activeNodes());
          if (!fetchers.isEmpty() && !asked.containsAll(all)) {
            checkStop(step, risks, stopping, all, done);
          } else if (harmed.isEmpty()) {
            requireAnswers(step, stopping, poll, done);
          } else {
            done.accept(Replies.refused(harmed.refusal(step)));
          }
        });
  }

  /** Adds a harm if the client's listener goes with the leaving nodes. */
  private Set<ClientRisk> withLostListener(
      Set<ClientRisk> harms, RealmClient client, Collection<Integer> leaving) {
    if (client.risks().contains(ClientRisk.LISTENER_MISSING)) {
      List<NodeInfo> staying =
          catalog.content().maintenance().activeNodes().stream()
              .filter(node -> !leaving.contains(node.getId()))
              .toList();
      if (client.isShutOutOf(staying, it -> leaving.contains(it.node()))) {
        harms.add(ClientRisk.LISTENER_MISSING);
      }
    }
    return harms;
  }

  /** A node that only others reach still has its clients. */
  private void requireAnswers(
      String step, Set<Integer> stopping, ClientPoll poll, Consumer<Reply> done) {
    Consumer<List<Integer>> conclude =
        silent ->
            done.accept(
                silent.isEmpty()
                    ? Replies.OK
                    : Replies.of(
                        Status.NOT_YET,
                        Harmed.refusal(
                            "nodes " + silent + " have not reported their clients", step)));
    List<Integer> late = poll.late().stream().filter(stopping::contains).toList();
    List<Integer> unreached =
        poll.absent().stream()
            .filter(node -> stopping.contains(node) && !host.directory().isUp(node))
            .toList();
    if (!late.isEmpty() || unreached.isEmpty()) {
      conclude.accept(late);
    } else {
      Census.take(
          host,
          catalog::content,
          inquiries,
          List.of(),
          census -> conclude.accept(unreached.stream().filter(census::isRunning).toList()));
    }
  }
}
