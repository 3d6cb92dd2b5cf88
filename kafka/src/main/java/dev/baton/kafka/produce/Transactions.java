package dev.baton.kafka.produce;

import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusalLog;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;

/** Stops a transactional producer at its first request, in a way that shows its user the reason. */
public final class Transactions {
  private static final String REASON =
      "Baton does not support transactions. Unset transactional.id, or in Kafka Streams set"
          + " processing.guarantee=at_least_once.";

  private final RefusalLog log = new RefusalLog(Transactions.class);

  /** Answers a request for a transaction's coordinator, and gives false for any other. */
  public boolean refuse(Exchange exchange, ApiMessage request) {
    if (!(request instanceof FindCoordinatorRequestData find)
        || find.keyType() != CoordinatorType.TRANSACTION.id()) {
      return false;
    }
    log.warn("Refused " + exchange.client().describe() + ": " + REASON);
    // After the second code Java drops the message. After any other, librdkafka keeps asking.
    Errors error =
        exchange.client().profile().has(Trait.SHOWS_UNSUPPORTED_CAUSE)
            ? Errors.UNSUPPORTED_VERSION
            : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    FindCoordinatorResponseData response;
    if (exchange.version() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      response = FindCoordinatorResponse.prepareOldResponse(error, Node.noNode()).data();
      response.setErrorMessage(REASON);
    } else {
      response = FindCoordinatorResponse.prepareErrorResponse(error, find.coordinatorKeys()).data();
      response.coordinators().forEach(coordinator -> coordinator.setErrorMessage(REASON));
    }
    exchange.answer(response);
    return true;
  }
}
