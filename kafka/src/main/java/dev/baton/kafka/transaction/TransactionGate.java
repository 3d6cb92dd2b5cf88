package dev.baton.kafka.transaction;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Route;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Refuses a transaction's batches during an adoption. */
public final class TransactionGate {

  private TransactionGate() {}

  /**
   * Until an adopted Kafka is retired, only its coordinators know the producers. If Baton is only
   * its client, each partition refuses them until its release.
   */
  public static boolean takesBatches(Mirror mirror) {
    AdoptedKafka kafka = mirror.catalog().adoptedKafka();
    return !Adoptions.isUnderWay(kafka) || Adoptions.isAsClient(kafka);
  }

  /** The answer unless {@link #takesBatches}. Its producer can abort, and go on. */
  public static ApiError refusalOfBatch(
      Mirror mirror, Exchange exchange, @Nullable PartitionId partition) {
    Route route = partition == null ? null : mirror.route(partition);

    return !exchange.isCatalogConfirmed() || route == null || Routes.isOnKafka(route)
        ? new ApiError(Errors.NOT_LEADER_OR_FOLLOWER, null)
        : new ApiError(
            Errors.INVALID_RECORD, "Baton takes no transactions until `baton retire kafka`");
  }
}
