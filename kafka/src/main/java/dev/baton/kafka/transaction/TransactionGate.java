package dev.baton.kafka.transaction;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Route;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.ClientCall;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusalLog;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;

/**
 * Refuses transactions below their feature level. A producer is stopped at its first request, in a
 * way that shows its user the reason.
 */
public final class TransactionGate {
  public static final String REASON =
      "Baton does not support transactions below feature level "
          + FeatureLevel.TRANSACTIONS
          + ". Upgrade every node, and then run `baton upgrade raise-level`.";

  private final Mirror mirror;
  private final RefusalLog log = new RefusalLog(TransactionGate.class);

  TransactionGate(Mirror mirror) {
    this.mirror = mirror;
  }

  /** Only a confirmed catalog proves that it is closed, as the level may just have been raised. */
  public static boolean isOpen(Mirror mirror) {
    return mirror.catalog().featureLevel() >= FeatureLevel.TRANSACTIONS;
  }

  /**
   * Until an adopted Kafka is retired, only its coordinators know the producers. If Baton is only
   * its client, each partition refuses them until its release.
   */
  public static boolean takesBatches(Mirror mirror) {
    AdoptedKafka kafka = mirror.catalog().adoptedKafka();
    return isOpen(mirror) && (!Adoptions.isUnderWay(kafka) || Adoptions.isAsClient(kafka));
  }

  /** The answer unless {@link #takesBatches}. In an adoption its producer can abort, and go on. */
  public static ApiError refusalOfBatch(
      Mirror mirror, Exchange exchange, @Nullable PartitionId partition) {
    Route route = partition == null ? null : mirror.route(partition);
    if (exchange.isCatalogConfirmed() && !isOpen(mirror)) {
      return new ApiError(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, null);
    }
    return !exchange.isCatalogConfirmed() || route == null || Routes.isOnKafka(route)
        ? new ApiError(Errors.NOT_LEADER_OR_FOLLOWER, null)
        : new ApiError(
            Errors.INVALID_RECORD, "Baton takes no transactions until `baton retire kafka`");
  }

  /** On false the request has been answered, or will be served again. */
  boolean admits(Exchange exchange, ApiMessage request) {
    if (isOpen(mirror)) {
      return true;
    }
    if (!exchange.awaitCatalog()) {
      exchange.answer(
          exchange.isCatalogConfirmed()
              ? refusal(exchange, request)
              : failure(exchange, request, Errors.COORDINATOR_NOT_AVAILABLE));
    }
    return false;
  }

  static ApiMessage failure(Exchange exchange, ApiMessage request, Errors error) {
    return new ClientCall(Origin.getDefaultInstance(), exchange.version(), request).failure(error);
  }

  private ApiMessage refusal(Exchange exchange, ApiMessage request) {
    return switch (request) {
      case FindCoordinatorRequestData _ -> refuseLookup(exchange, request);
      case ListTransactionsRequestData _ -> new ListTransactionsResponseData();
      case DescribeTransactionsRequestData _ ->
          failure(exchange, request, Errors.TRANSACTIONAL_ID_NOT_FOUND);
      default -> failure(exchange, request, Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    };
  }

  private ApiMessage refuseLookup(Exchange exchange, ApiMessage request) {
    log.warn("Refused " + exchange.client().describe() + ": " + REASON);
    // After the second code Java drops the message. After any other, librdkafka keeps asking.
    Errors error =
        exchange.client().profile().has(Trait.SHOWS_UNSUPPORTED_CAUSE)
            ? Errors.UNSUPPORTED_VERSION
            : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    var response = (FindCoordinatorResponseData) failure(exchange, request, error);
    if (exchange.version() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      response.setErrorMessage(REASON);
    }
    response.coordinators().forEach(coordinator -> coordinator.setErrorMessage(REASON));
    return response;
  }
}
