package dev.baton.kafka.stranding;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.Detour;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.StrandedClients;
import dev.baton.kafka.roster.Roster;
import dev.baton.kafka.stranding.SentClients.Expected;
import dev.baton.kafka.wire.Client;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks other nodes whether the {@link SentClients} have arrived, and spreads their detours. It runs
 * on the protocol loop. A node that does not answer proves nothing, so its clients get no detour.
 */
public final class ArrivalWatch implements AutoCloseable {
  private static final long TICK_MS = 250;
  private static final long WARNING_MS = 10_000;

  /** A client that is known to be missing is asked after less often. */
  private static final int TICKS_PER_REPEAT = 4;

  private static final Logger LOG = LoggerFactory.getLogger(ArrivalWatch.class);

  /** One client, of which some nodes are being asked. */
  private static final class Search {
    final Expected expected;
    int unanswered;

    Search(Expected expected, int nodes) {
      this.expected = expected;
      this.unanswered = nodes;
    }
  }

  private final Broker broker;
  private final Roster roster;
  private final SentClients sent;

  /** Each node has one question at a time, so a slow one gets no queue of them. */
  private final Set<Integer> beingAsked = new HashSet<>();

  private Scheduler.Timer timer = () -> {};
  private StrandedClients reported = StrandedClients.getDefaultInstance();
  private long ticks;
  private long nextWarningTick;

  public ArrivalWatch(Broker broker, Roster roster, SentClients sent) {
    this.broker = broker;
    this.roster = roster;
    this.sent = sent;
  }

  public void start() {
    tick();
  }

  @Override
  public void close() {
    timer.cancel();
  }

  /** This node may have answered the client's lookup before it knew that it was missing. */
  public void hear(List<Detour> news) {
    for (Detour detour : news) {
      sent.hear(detour, broker.scheduler().nowMs());
      noteEarlierLookup(detour);
    }
  }

  private void tick() {
    long nowMs = broker.scheduler().nowMs();
    boolean repeats = ticks++ % TICKS_PER_REPEAT == 0;
    Map<Integer, List<Search>> searches = new HashMap<>();
    Map<Integer, List<Integer>> clusters = new HashMap<>();
    for (Expected expected : sent.due(nowMs)) {
      if (!isStillNeeded(expected.verdict())) {
        sent.arrived(expected, nowMs);
      } else if (repeats || !expected.overdue()) {
        // A client that follows in its own time may have had no work for that very node yet.
        Detour verdict = expected.verdict();
        List<Integer> nodes =
            verdict.getDismissed() || verdict.getState() == Detour.State.MISSING
                ? List.of(verdict.getNode())
                : clusters.computeIfAbsent(verdict.getNode(), this::brokersBeside);
        var search = new Search(expected, nodes.size());
        nodes.forEach(node -> searches.computeIfAbsent(node, _ -> new ArrayList<>()).add(search));
      }
    }
    searches.forEach((node, own) -> ask(node, own, nowMs));
    if (repeats) {
      sent.forgetOld(roster::isConnected, nowMs);
    }
    spreadNews();
    report();
    timer = broker.scheduler().after(TICK_MS, this::tick);
  }

  private boolean isStillNeeded(Detour detour) {
    Route route = broker.route(PartitionId.unpack(detour.getPartition()));
    return route != null
        && route.getLeader() == detour.getNode()
        && broker.broker(detour.getNode()) != null;
  }

  private List<Integer> brokersBeside(int id) {
    NodeInfo node = broker.node(id);
    return broker.brokers().stream()
        .filter(it -> node != null && it.getCluster().equals(node.getCluster()))
        .map(NodeInfo::getId)
        .toList();
  }

  private void ask(int node, List<Search> searches, long askedAtMs) {

    if (!beingAsked.add(node)) {
      return;
    }
    var question = ClientInquiry.Sightings.newBuilder();
    searches.forEach(it -> question.addClients(it.expected.verdict().getClient()));
    broker.askClientPort(
        node,
        ClientInquiry.newBuilder().setSightings(question).build(),
        answer -> {
          beingAsked.remove(node);
          if (answer.getQuietMsCount() == searches.size()) {
            judge(searches, answer);
          } else {
            searches.forEach(it -> giveUpOn(node, it.expected, askedAtMs));
          }
        });
  }

  /** The node is gone, or runs a release that cannot say whom it has seen. */
  private void giveUpOn(int node, Expected expected, long nowMs) {
    if (expected.verdict().getNode() == node) {
      sent.arrived(expected, nowMs);
    }
  }

  private void judge(List<Search> searches, ClientFinding answer) {
    long nowMs = broker.scheduler().nowMs();
    for (int i = 0; i < searches.size(); i++) {
      Search search = searches.get(i);
      if (answer.getQuietMs(i) <= nowMs - search.expected.sinceMs() + Client.SIGHTING_MS) {
        sent.arrived(search.expected, nowMs);
      } else if (--search.unanswered == 0) {
        sent.missed(search.expected, nowMs);
      }
    }
  }

  private void spreadNews() {
    List<Detour> news = sent.takeNews();
    if (news.isEmpty()) {
      return;
    }
    news.forEach(this::noteEarlierLookup);
    var notice = ClientInquiry.newBuilder();
    notice.getDetoursBuilder().addAllDetours(news);
    for (NodeInfo node : broker.nodes()) {
      if (node.getId() != broker.self().getId()) {
        broker.askClientPort(node.getId(), notice.build(), _ -> {});
      }
    }
  }

  private void noteEarlierLookup(Detour detour) {
    if (detour.getState() == Detour.State.MISSING) {
      sent.lookedUp(detour.getClient(), roster.lookedUpAtMs(detour.getClient()));
    }
  }

  private void report() {
    StrandedClients stranded = sent.summary();
    if (stranded.equals(reported)) {
      return;
    }
    if (stranded.getCount() == 0) {
      LOG.info("No client is stranded here any more");
    } else if (reported.getCount() == 0 || ticks >= nextWarningTick) {
      nextWarningTick = ticks + WARNING_MS / TICK_MS;
      LOG.warn(
          "Forwarding {} clients that do not reach nodes {}, among them {}",
          stranded.getCount(),
          stranded.getUnreachedList(),
          String.join(", ", stranded.getNamesList()));
    }
    reported = stranded;
    broker.setStranded(stranded);
  }
}
