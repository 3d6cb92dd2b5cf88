package dev.baton.control.clients;

import static java.util.stream.Collectors.joining;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Selection;
import dev.baton.core.proto.ClientRisk;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.NodeInfo;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What a move may do to the connected clients of the topics that it takes. */
public final class MoveClients {
  /** Clients choose their libraries' names, so there is no other bound. */
  private static final int MAX_KINDS = 200;

  private record Kind(String library, Set<ClientRisk> risks) {}

  private static final class Tally {
    final String example;
    final TreeSet<String> ids = new TreeSet<>();
    int connections;
    boolean moreIds;

    Tally(String example) {
      this.example = example;
    }
  }

  private final boolean takesEverything;
  private final Set<Integer> topics;
  private final List<Integer> source;
  private final List<NodeInfo> targets;
  private final Map<Kind, Tally> kinds = new LinkedHashMap<>();
  private final Harmed harmed = new Harmed();
  private int atRisk;

  MoveClients(
      boolean takesEverything, Set<Integer> topics, List<Integer> source, List<NodeInfo> targets) {
    this.targets = targets;
    this.source = source;
    this.takesEverything = takesEverything;
    this.topics = topics;
  }

  /** {@code topics} are the numbers of those of which it would take a partition. */
  public static void find(
      Host host,
      Inquiries inquiries,
      Move move,
      Set<Integer> topics,
      List<Integer> nodes,
      Consumer<MoveClients> done) {
    var found =
        new MoveClients(
            Selection.isEverything(move),
            topics,
            ClientPoll.idsOf(host.directory().nodesOf(move.getFrom())),
            host.directory().keepersOf(move.getTo()));
    new ClientPoll(host, inquiries, nodes, true).forEach(found::add, () -> done.accept(found));
  }

  void add(RealmClient client) {
    Set<ClientRisk> harms = client.harmsToFetches(this::concerns, Risks.OF_HANDOFF);
    if (client.risksOf(it -> source.contains(it.node())).contains(ClientRisk.STRANDED)) {
      harms.add(ClientRisk.STRANDED);
    }
    if (client.risks().contains(ClientRisk.LISTENER_MISSING)
        && targets.stream().anyMatch(node -> client.isShutOutOf(List.of(node), this::concerns))) {
      harms.add(ClientRisk.LISTENER_MISSING);
    }
    harmed.add(client, harms);
    Set<ClientRisk> risks = client.risksOf(this::concerns);
    risks.removeAll(Risks.OF_LEAVING);
    risks.addAll(harms);
    if (risks.isEmpty()) {
      return;
    }
    atRisk++;
    var kind = new Kind(client.library(), risks);
    boolean fits = kinds.size() < MAX_KINDS || kinds.containsKey(kind);
    Tally tally =
        kinds.computeIfAbsent(
            fits ? kind : new Kind("other", risks), _ -> new Tally(client.name()));
    tally.connections += client.connections().size();
    tally.ids.add(client.first().getClientId());
    if (tally.ids.size() > MovePlan.Client.MAX_IDS) {
      tally.ids.pollLast();
      tally.moreIds = true;
    }
  }

  /** The commonest first. */
  public List<MovePlan.Client> kinds() {
    return kinds.entrySet().stream()
        .map(it -> describe(it.getKey(), it.getValue()))
        .sorted(Comparator.comparingInt(MovePlan.Client::connections).reversed())
        .toList();
  }

  public Check check(List<Risk> accepted) {
    if (!harmed.isEmpty()) {
      return accepted.contains(Risk.CLIENTS)
          ? new Check("clients", Result.WARNING, "this would harm " + harmed)
          : new Check("clients", Result.BLOCKED, harmed.refusal("move"));
    }
    return atRisk == 0
        ? new Check("clients", Result.OK, "none that is connected now is at risk")
        : new Check(
            "clients",
            Result.WARNING,
            "the move harms none, but a fault or a later step puts " + atRisk + " at risk");
  }

  private boolean concerns(RealmClient.Connection connection) {
    return takesEverything
        || connection.record().getMoreTopics()
        || connection.record().getTopicsList().stream().anyMatch(topics::contains);
  }

  private static MovePlan.Client describe(Kind kind, Tally tally) {
    return new MovePlan.Client(
        kind.library(),
        tally.connections,
        tally.example,
        kind.risks().stream().map(Risks::describe).collect(joining("; ")),
        List.copyOf(tally.ids),
        tally.moreIds);
  }
}
