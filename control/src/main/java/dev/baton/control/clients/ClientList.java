package dev.baton.control.clients;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Listeners;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Answers {@code baton clients}. */
public record ClientList(Host host, CatalogContent catalog, Inquiries inquiries) {
  public void page(
      ClientStatus.Query query, Consumer<ClientStatus.Page> done, Consumer<Reply> failed) {
    if (!query.cluster().isEmpty()
        && catalog.clusters().stream().noneMatch(it -> it.getName().equals(query.cluster()))) {
      failed.accept(Replies.refused("no cluster is named " + query.cluster()));
      return;
    }
    List<Integer> nodes = ClientPoll.idsOf(catalog.maintenance().activeNodes());
    var poll = new ClientPoll(host, inquiries, nodes, false);
    var found = new ArrayList<ClientStatus>();
    long askedAtMs = host.scheduler().wallClockMs();
    poll.page(
        query.from(),
        client -> {
          ClientStatus status = describe(client, askedAtMs);
          if (isWanted(status, query)) {
            found.add(status);
          }
        },
        next -> {
          List<Integer> silent =
              Stream.concat(poll.absent().stream(), poll.late().stream()).sorted().toList();
          done.accept(new ClientStatus.Page(found, next, silent));
        });
  }

  private static boolean isWanted(ClientStatus client, ClientStatus.Query query) {
    List<String> names =
        List.of(
            client.clientId(), client.user(), client.host(), client.listener(), client.library());
    return (query.cluster().isEmpty() || client.lastSeenMs().containsKey(query.cluster()))
        && !(query.atRisk() && client.risks().isEmpty())
        && Stream.of(names, client.topics(), client.groups())
            .flatMap(List::stream)
            .anyMatch(text -> text.contains(query.match()));
  }

  private ClientStatus describe(RealmClient client, long askedAtMs) {
    List<String> topics =
        client
            .records()
            .flatMap(it -> it.getTopicsList().stream())
            .distinct()
            .flatMap(number -> Stream.ofNullable(catalog.topics().get(number)))
            .map(Topic::getName)
            .sorted()
            .toList();
    Map<String, Long> lastSeenMs = new TreeMap<>();
    for (RealmClient.Connection connection : client.connections()) {
      NodeInfo node = host.directory().info(connection.node());
      if (node != null) {
        lastSeenMs.merge(
            node.getCluster(), askedAtMs - connection.record().getQuietMs(), Math::max);
      }
    }
    double written = client.records().mapToDouble(ClientRecord::getWrittenPerSecond).sum();
    return new ClientStatus(
        client.first().getClientId(),
        client.first().getUser(),
        client.first().getHost(),
        client.first().hasListener() ? client.first().getListener().getName() : Listeners.DEFAULT,
        client.library(),
        topics.stream().limit(ClientStatus.MAX_TOPICS).toList(),
        topics.size() > ClientStatus.MAX_TOPICS
            || client.records().anyMatch(ClientRecord::getMoreTopics),
        client.groups(),
        (int) client.records().filter(ClientRecord::getOpen).count(),
        Math.round(written * 10) / 10.0,
        Math.round(client.records().mapToDouble(ClientRecord::getReadBytesPerSecond).sum()),
        client.risks().stream().map(Risks::describe).toList(),
        lastSeenMs);
  }
}
