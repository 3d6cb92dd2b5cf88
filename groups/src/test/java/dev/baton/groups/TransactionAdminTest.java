package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.request.TransactionCalls;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeTransactionsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What operators see of transactional ids and do to them, and the limits on them. */
class TransactionAdminTest extends TransactionFixture {
  @Test
  void aDescriptionFollowsTheTransaction() {
    assertThat(describe("none").errorCode()).isEqualTo(Errors.TRANSACTIONAL_ID_NOT_FOUND.code());
    var producer = start(false);
    assertThat(state()).isEqualTo("Empty");
    long beganMs = realm.clock.wallClockMs();
    succeeds(producer.add(orders, 1, 0));
    succeeds(producer.addOffsets());

    var open = describe(producer.id);
    assertThat(open.transactionState()).isEqualTo("Ongoing");
    assertThat(open.producerId()).isEqualTo(producer.producerId);
    assertThat(open.transactionStartTimeMs()).isEqualTo(beganMs);
    assertThat(open.topics())
        .containsExactly(
            new DescribeTransactionsResponseData.TopicData()
                .setTopic(Connection.TOPIC)
                .setPartitions(List.of(0, 1)));
    start(false);
    assertThat(state()).isEqualTo("Empty");
  }

  @Test
  void aListingIsFiltered() {
    succeeds(start(true, "job-1").add(orders, 0));
    realm.clock.advance(10_000);
    var second = start(true, "job-2");
    succeeds(second.add(orders, 0));
    succeeds(start(true, "other").commit());

    assertThat(list(all())).containsExactlyInAnyOrder("job-1", "job-2", "other");
    assertThat(list(all().setStateFilters(List.of("CompleteCommit")))).containsExactly("other");
    assertThat(list(all().setProducerIdFilters(List.of(second.producerId))))
        .containsExactly("job-2");
    assertThat(list(all().setDurationFilter(5_000))).containsExactly("job-1");
    assertThat(list(all().setTransactionalIdPattern(".*-2"))).containsExactly("job-2");
    assertThat(ask(all().setStateFilters(List.of("Odd", "Dead"))).unknownStateFilters())
        .containsExactly("Odd");
    assertThat(ask(all().setTransactionalIdPattern("(")).errorCode())
        .isEqualTo(Errors.INVALID_REGULAR_EXPRESSION.code());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOperatorAbortsAWholeTransactionButNoneThatHasCommitted(boolean isKip890) {
    var producer = start(isKip890);
    succeeds(producer.add(orders, 0));
    var committed = producer.on(client);
    succeeds(producer.commit());
    assertThat(abortAsOperator(committed)).isEqualTo(Errors.INVALID_TXN_STATE);

    succeeds(producer.add(orders, 0, 1));
    succeeds(abortAsOperator(producer));
    succeeds(abortAsOperator(producer));
    assertThat(producer.commit()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(outcomes(0)).containsExactly(true, false);
    assertThat(outcomes(1)).containsExactly(false);
  }

  @Test
  void badSettingsAreRefused() {
    var producer = new TransactionalProducer(client, true);
    producer.timeoutMs = 3_600_001;
    assertThat(producer.init()).isEqualTo(Errors.INVALID_TRANSACTION_TIMEOUT);
    producer.timeoutMs = 3_600_000;
    producer.id = "x".repeat(TransactionCalls.MAX_ID_BYTES + 1);
    assertThat(producer.init()).isEqualTo(Errors.INVALID_REQUEST);
  }

  @Test
  void anUnknownPartitionKeepsTheOthersOutToo() {
    var producer = start(false);
    assertThat(producer.add(orders, 2, 0)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(producer.add(orders, 0, 2)).isEqualTo(Errors.OPERATION_NOT_ATTEMPTED);
    assertThat(state()).isEqualTo("Empty");
  }

  @Test
  void aTransactionHasALimitOfPartitions() {
    Integer[] indexes = IntStream.rangeClosed(0, 20_000).boxed().toArray(Integer[]::new);
    assertThat(start(true).add(orders, indexes)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
  }

  @Test
  void aProducerWaitsOnceManyOfItsTransactionsAwaitMarkers() {
    var producer = start(true);
    realm.downIndex = 0;
    for (int i = 0; i < 16; i++) {
      succeeds(producer.add(orders, 0));
      succeeds(producer.abort());
    }
    assertThat(producer.add(orders, 0)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    realm.downIndex = -1;
    succeeds(producer.add(orders, 0));
  }

  @Test
  void anOperatorsLateAbortSparesAnOldClientsNextTransaction() {
    var producer = start(false);
    succeeds(producer.add(orders, 0));
    Transaction meant = List.copyOf(partition(0).open.values()).getFirst();
    succeeds(producer.commit());
    succeeds(producer.add(orders, 1));

    assertThat(abortAsOperator(meant)).isEqualTo(Errors.INVALID_TXN_STATE);
    succeeds(producer.commit());
  }

  @Test
  void anIdExpiresAfterAWeekOfIdleness() {
    var producer = start(true);
    realm.clock.advance(Duration.ofDays(6).toMillis());
    shard.handOff(realm.two);
    assertThat(state()).isEqualTo("Empty");
    realm.clock.advance(Duration.ofHours(25).toMillis());

    assertThat(producer.add(orders, 0)).isEqualTo(Errors.INVALID_PRODUCER_ID_MAPPING);
    assertThat(shard.state.keySet()).noneMatch(key -> key.startsWith(TransactionRows.IDS_PREFIX));
    succeeds(producer.init());
    succeeds(producer.add(orders, 0));
  }

  @Test
  void aFullShardTakesANewIdOnlyInPlaceOfOneThatHasBeenIdleForAnHour() {
    var owing = start(true);
    succeeds(owing.add(orders, 0));
    realm.downIndex = 0;
    succeeds(owing.commit());
    shard.rowLimitBytes = 10_000;
    Iterator<String> ids =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "checkpoint-" + i)
            .filter(id -> realm.shardOf(id) == shard)
            .iterator();
    List<Errors> answers = Stream.generate(() -> init(ids.next())).limit(30).toList();
    assertThat(answers).startsWith(Errors.NONE).endsWith(Errors.POLICY_VIOLATION);

    realm.clock.advance(Duration.ofMinutes(61).toMillis());
    succeeds(init(ids.next()));
    assertThat(state()).isEqualTo("PrepareCommit");
  }

  private Errors init(String id) {
    var producer = new TransactionalProducer(client, true);
    producer.id = id;
    return producer.init();
  }

  private Errors abortAsOperator(TransactionalProducer producer) {
    return abortAsOperator(producer.name());
  }

  private Errors abortAsOperator(Transaction open) {
    var done = new CompletableFuture<Errors>();
    realm.two.api.abort(open, done::complete);
    return client.await(done);
  }

  private static ListTransactionsRequestData all() {
    return new ListTransactionsRequestData();
  }

  private ListTransactionsResponseData ask(ListTransactionsRequestData request) {
    return client.ask(request, ListTransactionsResponseData.class);
  }

  private List<String> list(ListTransactionsRequestData request) {
    return ask(request).transactionStates().stream().map(it -> it.transactionalId()).toList();
  }
}
