package dev.baton.kafka.produce;

import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.OptionalLong;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/** InitProducerId without a transactional id. As in Kafka, the producer always gets a new id. */
public final class ProducerIdApi {
  private final Mirror mirror;

  public ProducerIdApi(Mirror mirror) {
    this.mirror = mirror;
  }

  public void serve(Exchange exchange, InitProducerIdRequestData request) {
    boolean hasId = request.producerId() != RecordBatch.NO_PRODUCER_ID;
    boolean hasEpoch = request.producerEpoch() != RecordBatch.NO_PRODUCER_EPOCH;
    if (hasId != hasEpoch) {
      exchange.answer(refusal(Errors.INVALID_REQUEST));
      return;
    }
    short epoch = (short) (mayBeUnnamedSarama(exchange, request) ? 1 : 0);
    mirror.<OptionalLong>ask(
        (core, answer) -> answer.accept(core.nextProducerId()),
        id ->
            exchange.answer(
                id.isPresent()
                    ? new InitProducerIdResponseData()
                        .setProducerId(id.getAsLong())
                        .setProducerEpoch(epoch)
                    : refusal(Errors.COORDINATOR_LOAD_IN_PROGRESS)));
  }

  /**
   * Its batches look like those of kafkajs, to whose epoch 0 a node may lend later ones. Sarama
   * would reach those by itself, so it starts beyond 0. It alone gives no transaction timeout.
   */
  private static boolean mayBeUnnamedSarama(Exchange exchange, InitProducerIdRequestData request) {
    return exchange.client().profile().has(Trait.UNRECOGNIZED)
        && exchange.version() < 2
        && request.transactionTimeoutMs() == 0;
  }

  private static InitProducerIdResponseData refusal(Errors error) {
    return new InitProducerIdResponseData().setErrorCode(error.code()).setProducerEpoch((short) -1);
  }
}
