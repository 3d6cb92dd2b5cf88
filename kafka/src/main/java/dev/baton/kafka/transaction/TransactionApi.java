package dev.baton.kafka.transaction;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.ClientCall;
import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.group.GroupHandler;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/**
 * The requests for a transaction's coordinator, which is a group shard's.
 *
 * <p>A producer whose coordinator has moved is forwarded, which costs it one hop. Being sent on
 * would cost it a backoff in mid-transaction, so that happens only when this node is to go.
 */
public final class TransactionApi {
  /** A producer that has sent its offsets ends its transaction far sooner. */
  private static final long STUCK_MS = 1_000;

  /** A producer may hear of a change of brokers only at its routine refresh. */
  private static final long REFRESH_MS = 300_000;

  private final Mirror mirror;
  private final GroupHandler coordinators;
  private final Detours detours;

  private final WakeUps wakeUps;

  public TransactionApi(
      Mirror mirror, GroupHandler coordinators, Detours detours, WakeUps wakeUps) {
    this.wakeUps = wakeUps;
    this.mirror = mirror;
    this.coordinators = coordinators;
    this.detours = detours;
  }

  /** Takes a lookup of any type of coordinator. */
  public void find(Exchange exchange, FindCoordinatorRequestData request) {
    if (request.keyType() == CoordinatorType.TRANSACTION.id()) {
      serve(exchange, request);
    } else {
      coordinators.serve(exchange, request);
    }
  }

  public void serve(Exchange exchange, ApiMessage request) {

    Client client = exchange.client();
    client
        .profile()
        .sentTransactionRequest(
            exchange.header().apiKey(), exchange.version(), mirror.scheduler().nowMs());
    if (request instanceof AddOffsetsToTxnRequestData offsets
        && mayAwaitFormerCoordinator(client.profile())) {
      wakeIfStuck(client, offsets.transactionalId(), client.profile().endedTransactionAtMs());
    }
    Route successor = routeToSuccessor(request);
    if (keepsKafkaPython(exchange)
        || successor == null
        || isSpared(client)
        || detours.keeps(client, successor)) {
      coordinators.serve(exchange, request);
    } else {
      detours.refused(client, successor);
      var call = new ClientCall(Origin.getDefaultInstance(), exchange.version(), request);
      exchange.answer(call.failure(Errors.NOT_COORDINATOR));
    }
  }

  /**
   * It drops a request for a coordinator that has ever closed it, and hangs. So it is neither sent
   * on nor closed while its coordinator may yet come back here.
   */
  private boolean keepsKafkaPython(Exchange exchange) {
    ClientProfile profile = exchange.client().profile();
    boolean keeps =
        exchange.header().apiKey() != ApiKeys.FIND_COORDINATOR
            && profile.transactsAsKafkaPython(exchange.version())
            && !mirror.isDraining()
            && !mirror.isAboutToStop();
    if (keeps) {
      profile.kept(mirror.scheduler().nowMs());
    }
    return keeps;
  }

  /** A Sarama whose batches are refused now, as the node stops, has nothing more to lose. */
  private boolean isSpared(Client client) {
    return client.profile().isHarmedByRetry()
        && !(client.profile().redirection() == Redirection.REFUSE_IN_LULL
            && mirror.isAboutToStop());
  }

  private boolean mayAwaitFormerCoordinator(ClientProfile profile) {
    long endedAtMs = profile.endedTransactionAtMs();
    return profile.has(Trait.AWAITS_FORMER_COORDINATOR)
        && (endedAtMs == ClientProfile.NEVER
            || endedAtMs - REFRESH_MS < mirror.brokersChangedAtMs());
  }

  private void wakeIfStuck(Client client, String transactionalId, long lastEndedAtMs) {
    if (client.isClosed() || client.profile().endedTransactionAtMs() != lastEndedAtMs) {
      return;
    }
    long leftMs = STUCK_MS - client.quietMs();
    if (leftMs <= 0 && wakeUps.allow(transactionalId, mirror.scheduler().nowMs())) {
      client.closeIfQuiet();
    } else {
      Runnable again = () -> wakeIfStuck(client, transactionalId, lastEndedAtMs);
      mirror.scheduler().after(leftMs > 0 ? leftMs : STUCK_MS, again);
    }
  }

  /**
   * Null unless the request is to send its producer on. Only a transaction's last requests do:
   * Sarama closes its connection at NOT_COORDINATOR, and would fail the batches that are on it.
   */
  private @Nullable Route routeToSuccessor(ApiMessage request) {
    String key =
        switch (request) {
          case EndTxnRequestData end -> end.transactionalId();
          case TxnOffsetCommitRequestData commit -> commit.groupId();
          default -> null;
        };
    Route route =
        key == null ? null : CoordinatorLocator.routeElsewhere(mirror, PartitionId.shardOf(key));
    return route != null && (mirror.isSlow() || mirror.isSuccessor(route.getLeader()))
        ? route
        : null;
  }
}
