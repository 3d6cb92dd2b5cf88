package dev.baton.adopt.link;

import java.util.stream.Stream;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Kafka cannot tell a stopped producer from an idle one, so an id is in use until it is fenced. */
public final class UsedTransactionalIds {
  private UsedTransactionalIds() {}

  public static Stream<ListTransactionsResponseData.TransactionState> in(
      ListTransactionsResponseData listed) {
    Errors.forCode(listed.errorCode()).maybeThrow();
    return listed.transactionStates().stream()
        .filter(it -> TransactionState.parse(it.transactionState()) != TransactionState.EMPTY);
  }

  public static String obstacle(String id, String where) {
    return ("the transactional producer '%s' writes to %s, and would be refused after the cut. Stop"
            + " it, and then fence its id with 'kafka-transactions forceTerminateTransaction'")
        .formatted(id, where);
  }
}
