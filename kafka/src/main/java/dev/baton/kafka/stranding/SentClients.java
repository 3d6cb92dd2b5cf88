package dev.baton.kafka.stranding;

import static dev.baton.kafka.clients.ClientProfile.NEVER;

import dev.baton.core.api.ClientStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ClientRisk;
import dev.baton.core.proto.Detour;
import dev.baton.core.proto.Detour.State;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.StrandedClients;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Lookup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows each client whose partitions or group have gone to another cluster, until that cluster
 * has heard from it. A client may ask any node for leaders, so every node learns of its {@link
 * Detour}:
 *
 * <pre>
 * none    --it has not arrived-->                        MISSING  lookups still get the truth
 * MISSING --it has looked up, and still not arrived-->   ON       they get stand-ins' addresses
 * ON      --it has worked through those for a while-->   PROBING  one node's address is true again
 * PROBING --it has looked up, and still not arrived-->   ON
 * any     --it has arrived-->                            ENDED
 * </pre>
 *
 * A client is stranded only once it does work by a detour, so one that has exited or is idle bars
 * nothing. Its host then gets a detour too, if no other client of that host has arrived. If one
 * has, the client must also miss a long probe: among thousands of clients some dial is always slow,
 * and each would halt the move.
 *
 * <p>All of this is soft state: if it is lost, a client stalls once more, and is noticed again. All
 * loops share it. They take its lock only when something changes, or for a stranded client.
 */
public final class SentClients {
  /** Past this many of each kind, further clients are sent on unwatched. */
  private static final int MAX_ENTRIES = 50_000;

  private static final long FIRST_LOOK_MS = 500;

  /** By then nearly all clients that are being forwarded have been sent on. */
  private static final long FORWARDING_MS = 2_500;

  /** From a lookup until the first request at the new node, with a login in between. */
  static final long DIALLING_MS = 1_500;

  /**
   * The same for the try that decides whether a client is stranded, which stops a move. It is a
   * stock client's time to connect, since on a busy host or node one that can arrive takes seconds.
   */
  static final long DECIDING_MS = 10_000;

  /** A client that writes or polls more rarely is taken to do so this often. */
  static final long LONGEST_GAP_MS = 30_000;

  /** Longer than a stock client waits for a connection whose packets are dropped. */
  private static final long CONNECT_TIMEOUT_MS = 40_000;

  /** A detour that nobody has renewed lapses after this. */
  private static final long DETOUR_MS = 180_000;

  /** A client can dial a stand-in until its next metadata refresh, by default for 5 minutes. */
  private static final long OLD_ADDRESSES_MS = 360_000;

  private static final int MAX_NAMED = 8;

  /** Each probe that fails stalls the client, so they grow rarer. */
  private static final long FIRST_PROBE_MS = 10_000;

  private static final long RAREST_PROBE_MS = 40_000;

  /** A detour, as this node has heard of it. */
  record Heard(Detour detour, long atMs, long firstOnAtMs) {
    boolean isTaken() {
      return detour.getState() == State.ON || detour.getState() == State.PROBING;
    }
  }

  record Trip(long client, int node) {}

  /**
   * A client that should turn up at a node.
   *
   * @param verdict what every node is told if it has not by {@code dueMs}
   */
  record Expected(Detour verdict, long sinceMs, long dueMs, boolean overdue) {
    Trip trip() {
      return new Trip(verdict.getClient(), verdict.getNode());
    }
  }

  private static final class Stranded {
    final KnownClient name;
    final long sinceMs;
    int node;
    long workedAtMs;
    long probeAtMs;
    boolean wasProbed;
    boolean missedProbe;

    long fetchedAtMs = NEVER;

    /** The longest pause between its fetches since its last probe. */
    long fetchGapMs;

    Stranded(KnownClient name, long sinceMs) {
      this.name = name;
      this.sinceMs = sinceMs;
    }
  }

  private final String cluster;
  private final Map<Trip, Expected> expected = new ConcurrentHashMap<>();
  private final Map<Long, Heard> detours = new ConcurrentHashMap<>();
  private final Map<Long, Stranded> stranded = new HashMap<>();
  private final List<Detour> news = new ArrayList<>();

  /** {@code cluster} is this node's. */
  public SentClients(String cluster) {
    this.cluster = cluster;
  }

  /**
   * The client has work that belongs at the route's leader.
   *
   * @param dismissed whether it has been made to go, and will not just follow in its own time
   * @param patienceMs how long it may take from a lookup to that node
   */
  void expect(KnownClient client, Route route, boolean dismissed, long patienceMs, long nowMs) {
    int node = route.getLeader();
    Expected known = expected.get(new Trip(client.key(), node));
    if (known == null || (dismissed && !known.verdict().getDismissed())) {
      Detour.Builder verdict =
          Detour.newBuilder()
              .setClient(client.key())
              .setHost(client.hostKey())
              .setNode(node)
              .setPartition(route.getPartition())
              .setVia(cluster)
              .setState(State.MISSING)
              .setDismissed(dismissed)
              .setPatienceMs((int) patienceMs);
      await(verdict, nowMs, nowMs + (dismissed ? FIRST_LOOK_MS : FORWARDING_MS));
    }
  }

  /** Null unless the client, or else its host, has one. */
  @Nullable Heard detourOf(KnownClient client) {
    if (detours.isEmpty()) {
      return null;
    }
    Heard own = detours.get(client.key());
    Heard host = detours.get(client.hostKey());
    return host == null || (own != null && own.firstOnAtMs() != NEVER) ? own : host;
  }

  /** This node has told the client where leaders or a coordinator are. */
  void lookedUp(long client, Lookup lookup, long atMs) {
    Heard heard = detours.isEmpty() ? null : detours.get(client);
    State state = heard == null ? State.ENDED : heard.detour().getState();
    if (heard == null || (state != State.MISSING && state != State.PROBING)) {
      return;
    }
    Detour detour = heard.detour();
    if (lookup == Lookup.LEADERS && mayNotKnowCoordinator(detour)) {
      return;
    }
    long sinceMs = heard.atMs() - detour.getAgeMs();
    Expected known = expected.get(new Trip(client, detour.getNode()));
    boolean isAwaited = known != null && known.verdict().getState() == State.ON && !known.overdue();
    if (atMs >= sinceMs - Client.SIGHTING_MS && !isAwaited) {
      await(detour.toBuilder().setState(State.ON), sinceMs, atMs + detour.getPatienceMs());
    }
  }

  /**
   * The client has come by a detour with work for the route's leader.
   *
   * @return whether to forward it. If not, it is the client's turn to try that node again
   */
  synchronized boolean worksByDetour(
      KnownClient client,
      Heard heard,
      Route route,
      boolean canBeDismissed,
      boolean isFetch,
      long nowMs) {
    int node = route.getLeader();
    Stranded known = stranded.get(client.key());
    if (known == null) {
      known = new Stranded(client, nowMs);
      stranded.put(client.key(), known);
    }
    Detour detour = heard.detour();
    boolean isOn = detour.getState() == State.ON;
    long restMs = Math.clamp(nowMs - known.sinceMs, FIRST_PROBE_MS, RAREST_PROBE_MS);
    if (known.node == 0 || (isOn && known.workedAtMs < heard.atMs())) {
      known.node = detour.getNode();
      known.probeAtMs = nowMs + restMs;
      if (detour.getClient() == client.key()) {
        Detour.Builder forHost =
            detour.toBuilder().setClient(client.hostKey()).setState(State.ON).clearDismissed();
        await(forHost, heard.atMs() - detour.getAgeMs(), nowMs);
      }
    }
    known.workedAtMs = nowMs;
    if (isFetch) {
      boolean followsStall = known.fetchedAtMs < heard.atMs();
      known.fetchGapMs = followsStall ? 0 : Math.max(known.fetchGapMs, nowMs - known.fetchedAtMs);
      known.fetchedAtMs = nowMs;
    }
    known.missedProbe |= isOn && known.wasProbed;
    Heard host = detours.get(client.hostKey());
    boolean hostHasArrived =
        host != null && host.detour().getState() == State.ENDED && host.atMs() > heard.atMs();
    // To reach another node says little of the one that it missed, so that one is tried if it can
    // be.
    if (hostHasArrived
        || nowMs >= known.probeAtMs + (node == detour.getNode() ? 0 : FIRST_PROBE_MS)) {
      known.probeAtMs = nowMs + restMs;
      long diallingMs = isConfirmed(known) ? DIALLING_MS : DECIDING_MS;
      // Java fetches ahead as poll returns, and dials only in the next one. Were the probe over by
      // then, a consumer that polls rarely would never try the node.
      long pollMs = isFetch ? Math.min(known.fetchGapMs, LONGEST_GAP_MS) : 0;
      detour =
          detour.toBuilder()
              .setClient(client.key())
              .setNode(node)
              .setPartition(route.getPartition())
              .setState(State.PROBING)
              .setDismissed(canBeDismissed)
              .setPatienceMs(
                  (int)
                      (canBeDismissed
                          ? diallingMs + pollMs
                          : Math.max(diallingMs, detour.getPatienceMs())))
              .clearAgeMs()
              .build();
      announce(detour, nowMs);
    }
    return detour.getState() == State.ON || node != detour.getNode();
  }

  synchronized void hear(Detour detour, long nowMs) {
    Heard known = detours.get(detour.getClient());
    long firstOnAtMs = known == null ? NEVER : known.firstOnAtMs();
    var heard = new Heard(detour, nowMs, firstOnAtMs);
    if (firstOnAtMs == NEVER && heard.isTaken()) {
      heard = new Heard(detour, nowMs, nowMs);
    }
    Stranded forwarded = stranded.get(detour.getClient());
    if (detour.getState() == State.ENDED) {
      stranded.remove(detour.getClient());
    } else if (detour.getState() == State.PROBING && forwarded != null) {
      forwarded.wasProbed = true;
      if (!isConfirmed(forwarded)) {
        // A client has one detour, so another try by any node would cut this one short.
        forwarded.probeAtMs =
            Math.max(forwarded.probeAtMs, nowMs + detour.getPatienceMs() + FIRST_PROBE_MS);
      }
    }
    if (detour.getState() == State.ENDED && firstOnAtMs == NEVER) {
      detours.remove(detour.getClient());
    } else if (known == null ? detours.size() < MAX_ENTRIES : replaces(detour, known)) {
      detours.put(detour.getClient(), heard);
    }
  }

  /** Those that should have arrived by now. */
  List<Expected> due(long nowMs) {
    return expected.values().stream().filter(it -> it.dueMs() <= nowMs).toList();
  }

  synchronized void arrived(Expected asked, long nowMs) {
    Expected current = expected.get(asked.trip());
    if (current != null && current.sinceMs() <= asked.sinceMs()) {
      expected.remove(asked.trip());
      Heard heard = detours.get(asked.verdict().getClient());
      if (heard != null && heard.detour().getNode() == asked.verdict().getNode()) {
        announce(asked.verdict().toBuilder().setState(State.ENDED).build(), nowMs);
      } else if (heard == null || !heard.isTaken()) {
        stranded.remove(asked.verdict().getClient());
      }
    }
  }

  /** A client has one detour, so one that is missing at two nodes is announced for each in turn. */
  synchronized void missed(Expected asked, long nowMs) {
    Heard heard = detours.get(asked.verdict().getClient());
    boolean isNews = !asked.overdue() || (heard == null && detours.size() < MAX_ENTRIES);
    var overdue = new Expected(asked.verdict(), asked.sinceMs(), asked.dueMs(), true);
    if (isNews && expected.replace(asked.trip(), asked, overdue)) {
      announce(asked.verdict().toBuilder().setAgeMs(nowMs - asked.sinceMs()).build(), nowMs);
    }
  }

  /** What the other nodes have yet to be told. */
  synchronized List<Detour> takeNews() {
    List<Detour> taken = List.copyOf(news);
    news.clear();
    return taken;
  }

  /** A client that has hung up since its last probe has exited. In a probe it may be dialling. */
  synchronized void forgetOld(LongPredicate isConnected, long nowMs) {
    expected.values().removeIf(it -> nowMs - it.dueMs() >= DETOUR_MS);
    detours.values().removeIf(it -> nowMs - it.atMs() >= lifeOf(it));
    stranded
        .values()
        .removeIf(
            it -> {
              Heard heard = detourOf(it.name);
              boolean mayBeDialling =
                  heard != null
                      && (heard.detour().getState() == State.PROBING
                          || it.workedAtMs < heard.atMs());
              boolean isThere = mayBeDialling || isConnected.test(it.name.key());
              return nowMs - it.workedAtMs >= (isThere ? CONNECT_TIMEOUT_MS : DIALLING_MS);
            });
  }

  /** {@code withAwaited} adds those that were made to go, and may still be dialling. */
  public synchronized Map<Long, ClientRisk> risks(boolean withAwaited, long nowMs) {
    var risks = new HashMap<Long, ClientRisk>();
    for (Expected it : expected.values()) {
      if (withAwaited && it.verdict().getDismissed() && nowMs - it.sinceMs() < CONNECT_TIMEOUT_MS) {
        risks.put(it.verdict().getClient(), ClientRisk.NOT_ARRIVED);
      }
    }
    stranded.forEach(
        (client, it) ->
            risks.put(client, isConfirmed(it) ? ClientRisk.STRANDED : ClientRisk.NOT_ARRIVED));
    return risks;
  }

  /** Every heartbeat carries this, so it names only a few. */
  synchronized StrandedClients summary() {
    List<Stranded> confirmed = stranded.values().stream().filter(this::isConfirmed).toList();
    return StrandedClients.newBuilder()
        .setCount(confirmed.size())
        .addAllNames(
            confirmed.stream()
                .map(it -> it.name)
                .sorted(Comparator.comparingLong(KnownClient::key))
                .limit(MAX_NAMED)
                .map(it -> ClientStatus.nameOf(it.clientId(), it.user(), it.host()))
                .toList())
        .addAllUnreached(
            confirmed.stream().map(it -> it.node).distinct().sorted().limit(MAX_NAMED).toList())
        .build();
  }

  private boolean isConfirmed(Stranded client) {
    Heard host = detours.get(client.name.hostKey());
    return client.missedProbe || (host != null && host.isTaken());
  }

  /**
   * Metadata does not tell a member whose requests are forwarded that its group has moved. With a
   * detour for that, it would be given a stand-in for a coordinator that it has never tried.
   */
  private static boolean mayNotKnowCoordinator(Detour detour) {
    return detour.getState() == State.MISSING
        && !detour.getDismissed()
        && !PartitionId.unpack(detour.getPartition()).isData();
  }

  /** A client has one detour, and weaker news must not set it back. */
  private static boolean replaces(Detour news, Heard known) {
    return news.getState() != State.MISSING || !(known.isTaken() || mayNotKnowCoordinator(news));
  }

  private static long lifeOf(Heard heard) {
    return heard.detour().getState() == State.ENDED ? OLD_ADDRESSES_MS : DETOUR_MS;
  }

  private void await(Detour.Builder verdict, long sinceMs, long dueMs) {
    var next = new Expected(verdict.build(), sinceMs, dueMs, false);
    if (expected.size() < MAX_ENTRIES || expected.containsKey(next.trip())) {
      expected.put(next.trip(), next);
    }
  }

  private void announce(Detour detour, long nowMs) {
    hear(detour, nowMs);
    news.add(detour);
  }
}
