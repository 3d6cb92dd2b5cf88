package dev.baton.kafka.stranding;

import static dev.baton.kafka.clients.ClientProfile.NEVER;

import dev.baton.core.model.Listeners;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Detour;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.Endpoints;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.stranding.SentClients.Heard;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Lookup;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One client loop's part in following {@link SentClients}.
 *
 * <p>A client on a detour is told the true leaders and epochs. But each node of the cluster that it
 * cannot reach is listed at the address of a <em>stand-in</em>: a node of the cluster that it came
 * from, which forwards its requests. A node that lacks the client's listener has a stand-in from
 * the start: see {@link Endpoints}.
 */
public final class Detours {
  /** For a refused client to refresh its metadata before its connection closes. */
  private static final long REFRESH_MS = 600;

  /** For every node to hear of a probe. See {@link ArrivalWatch}. */
  private static final long SPREAD_MS = 500;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final SentClients sent;

  /** The connections that may have been dialled as to another node. */
  private final Set<Client> toStandIn = Collections.newSetFromMap(new WeakHashMap<>());

  public Detours(Mirror mirror, MetadataCache metadataCache, SentClients sent) {
    this.metadataCache = metadataCache;
    this.mirror = mirror;
    this.sent = sent;
  }

  /** For each request that belongs at another node. True if its client must not be sent there. */
  public boolean keeps(Client client, Route route) {
    if (endpointsFor(client).lacking().contains(route.getLeader())) {
      toStandIn.add(client);
      client.profile().kept(mirror.scheduler().nowMs());
      return !mirror.isDraining() && !mirror.isAboutToStop();
    }
    KnownClient name = client.name();
    if (name == null || !isAbroad(route.getLeader())) {
      return false;
    }
    long nowMs = mirror.scheduler().nowMs();
    Heard heard = detourOf(client, name);
    if (heard == null || !heard.isTaken() || !toStandIn.contains(client)) {
      expect(client, route, false);
      return false;
    }
    ClientProfile profile = client.profile();
    boolean canBeDismissed =
        profile.redirection() != Redirection.NONE
            && profile.redirection() != Redirection.REFUSE_IN_LULL;
    profile.kept(nowMs);
    boolean isData = PartitionId.unpack(route.getPartition()).isData();
    boolean isFetch = profile.produceVersion() < 0 && isData;
    boolean stays =
        sent.worksByDetour(name, heard, route, canBeDismissed, isFetch, nowMs)
            || (isData && profile.has(Trait.DROPS_READDRESSED_BROKERS) && isNews(name, nowMs));
    return stays && !mirror.isDraining() && !mirror.isAboutToStop();
  }

  /**
   * A refused client refreshes at any node, which must not give it the stand-in's address again.
   */
  private boolean isNews(KnownClient name, long nowMs) {
    Heard heard = sent.detourOf(name);
    return heard != null && nowMs - heard.atMs() < SPREAD_MS;
  }

  /** Whether this node may be standing in for another on this connection. */
  public boolean isTakenBy(Client client) {
    return isOnDetour(client) || !endpointsFor(client).lacking().isEmpty();
  }

  /** Whether the client has been given this node's address for another node too. */
  public boolean mayBeMeantForAnother(Client client) {
    return isOnDetour(client) || endpointsFor(client).standsIn(mirror.self().getId());
  }

  /** The serving nodes that the client knows only at a stand-in's address. */
  public Set<Integer> hiddenFrom(Client client) {
    var hidden = new HashSet<>(endpointsFor(client).lacking());
    if (isOnDetour(client)) {
      metadataCache.serving().keySet().stream().filter(this::isAbroad).forEach(hidden::add);
    }
    return hidden;
  }

  private boolean isOnDetour(Client client) {
    KnownClient name = client.name();
    Heard heard = name == null ? null : detourOf(client, name);
    return heard != null && heard.isTaken() && toStandIn.contains(client);
  }

  public Endpoints endpointsFor(Client client) {
    return metadataCache.endpoints(client.usedListener());
  }

  /**
   * The client has work for the route's leader. {@code dismissed} says that it is being made to go.
   */
  public void expect(Client client, Route route, boolean dismissed) {
    KnownClient name = client.name();
    if (name != null
        && isAbroad(route.getLeader())
        && !endpointsFor(client).lacking().contains(route.getLeader())) {
      long gapMs =
          dismissed
              ? 0
              : Math.min(client.profile().usage().writeGapMs(), SentClients.LONGEST_GAP_MS);
      sent.expect(
          name, route, dismissed, SentClients.DIALLING_MS + 2 * gapMs, mirror.scheduler().nowMs());
    }
  }

  /**
   * A request has been refused, to send its client to the route's leader. Java keeps a connection
   * by node id, whatever the address becomes, so only a close takes it off a stand-in.
   */
  public void refused(Client client, Route route) {
    expect(client, route, true);
    KnownClient name = client.name();
    if (name != null) {
      var _ = detourOf(client, name);
    }
    if (toStandIn.contains(client) && client.profile().mayBeClosed()) {
      mirror.scheduler().after(REFRESH_MS, client::closeAfterAnswers);
    }
  }

  /**
   * For each answer that gives nodes' addresses. Null unless the client is on a detour. The
   * function gives a node's stand-in under that node's id, or null if its own address is to be
   * shown.
   */
  public @Nullable IntFunction<@Nullable Endpoint> standInsFor(Client client, Lookup lookup) {
    KnownClient name = client.name();
    if (name == null) {
      return null;
    }
    long nowMs = mirror.scheduler().nowMs();
    client.lookedUp(lookup);
    sent.lookedUp(name.key(), lookup, nowMs);
    Heard heard = detourOf(client, name);
    boolean isRetiring = mirror.isAboutToStop() && !mirror.isDraining();
    Endpoints endpoints = endpointsFor(client);
    IntFunction<@Nullable Endpoint> forListener =
        id -> endpoints.lacking().contains(id) ? endpoints.known(id) : null;
    if (heard == null || !heard.isTaken() || isRetiring) {
      return endpoints.lacking().isEmpty() ? null : forListener;
    }
    Detour detour = heard.detour();
    List<NodeInfo> near =
        mirror.brokers().stream()
            .filter(it -> it.getCluster().equals(detour.getVia()))
            .filter(it -> Listeners.offers(it, client.usedListener()))
            .toList();
    if (near.isEmpty()) {
      return null;
    }
    client.profile().kept(nowMs);
    return id -> {
      NodeInfo node = mirror.node(id);
      boolean isProbed = detour.getState() == Detour.State.PROBING && id == detour.getNode();
      return node == null || isProbed || node.getCluster().equals(detour.getVia())
          ? forListener.apply(id)
          : endpoints.of(near.get(id % near.size())).withId(id);
    };
  }

  private @Nullable Heard detourOf(Client client, KnownClient name) {
    Heard heard = sent.detourOf(name);
    if (heard != null && heard.firstOnAtMs() != NEVER) {
      // The node that gave the address may have heard of the detour a moment sooner.
      long openedAtMs = mirror.scheduler().nowMs() - client.ageMs();
      // One that is given this node's own id for its coordinator's stand-in does not dial anew.
      boolean staysOn =
          heard.isTaken()
              && client.profile().has(Trait.KEEPS_COORDINATORS_ADDRESS)
              && client.profile().usesGroups();
      if (staysOn || openedAtMs >= heard.firstOnAtMs() - Client.SIGHTING_MS) {
        toStandIn.add(client);
      }
    }
    return heard;
  }

  private boolean isAbroad(int id) {
    NodeInfo node = mirror.node(id);
    return node != null && !node.getCluster().equals(mirror.self().getCluster());
  }
}
