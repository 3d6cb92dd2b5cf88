package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.comparison.Target;
import dev.baton.cli.comparison.Wire;
import dev.baton.cli.endtoend.Fixture.Message;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Produces under a given id and sequence, which a stock producer cannot be told to do. */
final class FixtureProducer implements AutoCloseable {
  static final String DELIVER_AT = "baton-deliver-at";

  /** Writes of this version are forwarded, so one connection serves for both clusters. */
  private static final short PRODUCE_VERSION = 7;

  private final Wire wire;

  FixtureProducer(String address, String password) throws IOException {
    wire = new Wire(new Target(address, Logins.SUPER_USER, password));
  }

  long newProducerId() throws IOException {
    var request = new InitProducerIdRequestData().setTransactionalId(null);
    var answer = (InitProducerIdResponseData) wire.call(request, (short) 1).orElseThrow();
    assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
    return answer.producerId();
  }

  /** Gives the message with the offset at which it was acknowledged. */
  Message send(long producerId, Message message) throws IOException {
    var due = new RecordHeader(DELIVER_AT, Long.toString(message.dueMs()).getBytes(UTF_8));
    var record =
        new SimpleRecord(
            message.timestampMs(),
            message.key().getBytes(UTF_8),
            message.value().getBytes(UTF_8),
            message.scheduled() ? new Header[] {due} : new Header[0]);
    var batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) 0, message.sequence(), record);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(message.topic())
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));

    var answer = (ProduceResponseData) wire.call(request, PRODUCE_VERSION).orElseThrow();
    var outcome = answer.responses().iterator().next().partitionResponses().getFirst();
    assertThat(Errors.forCode(outcome.errorCode())).as(message.key()).isEqualTo(Errors.NONE);
    return message.at(outcome.baseOffset());
  }

  /** Ends another producer's transaction in its name, by KIP-890's protocol. */
  void commit(Fixture.OpenTransaction open) throws IOException {
    var request =
        new EndTxnRequestData()
            .setTransactionalId(open.id())
            .setProducerId(open.producerId())
            .setProducerEpoch(open.epoch())
            .setCommitted(true);
    var answer = (EndTxnResponseData) wire.call(request, (short) 5).orElseThrow();
    assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
  }

  @Override
  public void close() throws IOException {
    wire.close();
  }
}
