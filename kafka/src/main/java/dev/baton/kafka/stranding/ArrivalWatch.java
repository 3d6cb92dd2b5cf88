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
import dev.baton.kafka.stranding.ClientSearch.Question;
import dev.baton.kafka.stranding.SentClients.Expected;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Lookup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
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
    Map<Integer, List<Question>> questions = new HashMap<>();
    Map<Integer, List<Integer>> clusters = new HashMap<>();
    for (Expected expected : sent.due(nowMs)) {
      if (!isStillNeeded(expected.verdict())) {
        sent.arrived(expected, nowMs);
      } else if (repeats || !expected.overdue()) {
        int node = expected.verdict().getNode();
        new ClientSearch(expected, () -> clusters.computeIfAbsent(node, this::brokersBeside), nowMs)
            .questions()
            .forEach(it -> questions.computeIfAbsent(it.node(), _ -> new ArrayList<>()).add(it));
      }
    }
    questions.forEach((node, own) -> ask(node, own, nowMs));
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

  private void ask(int node, List<Question> questions, long askedAtMs) {
    if (!beingAsked.add(node)) {
      return;
    }
    var question = ClientInquiry.Sightings.newBuilder();
    questions.forEach(it -> question.addClients(it.key()));
    broker.askClientPort(
        node,
        ClientInquiry.newBuilder().setSightings(question).build(),
        answer -> {
          beingAsked.remove(node);
          if (answer.getQuietMsCount() == questions.size()) {
            judge(questions, answer);
          } else {
            questions.forEach(it -> giveUpOn(node, it.search().expected, askedAtMs));
          }
        });
  }

  /** The node is gone, or runs a release that cannot say whom it has seen. */
  private void giveUpOn(int node, Expected expected, long nowMs) {
    if (expected.verdict().getNode() == node) {
      sent.arrived(expected, nowMs);
    }
  }

  private void judge(List<Question> questions, ClientFinding answer) {
    long nowMs = broker.scheduler().nowMs();
    for (int i = 0; i < questions.size(); i++) {
      Question question = questions.get(i);
      Expected expected = question.search().expected;
      boolean heard = answer.getQuietMs(i) <= nowMs - expected.sinceMs() + Client.SIGHTING_MS;
      switch (question.search().answer(question, heard)) {
        case ARRIVED -> sent.arrived(expected, nowMs);
        case MISSING -> sent.missed(expected, nowMs);
        case OPEN -> {}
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
      // The latest comes first, since the time to dial runs from the first one that counts.
      long client = detour.getClient();
      Stream.of(Lookup.values())
          .sorted(Comparator.comparingLong(it -> -roster.lookedUpAtMs(client, it)))
          .forEachOrdered(it -> sent.lookedUp(client, it, roster.lookedUpAtMs(client, it)));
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
