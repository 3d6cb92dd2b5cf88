package dev.baton.bench.light;

import static dev.baton.bench.light.Generated.bytesOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.client.Recorder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Test;

/** One long seeded history, through a light member's session and through the stock client's. */
class FetchSessionTest {
  private static final short VERSION = Stock.version(ApiKeys.FETCH);

  private final RandomGenerator random = new SplittableRandom(1);
  private final List<Position> positions =
      new Recorder(Map.of("a", 3, "b", 2))
          .partitions.stream().map(Route::new).map(Position::new).toList();
  private final FetchSession light = new FetchSession();
  private final FetchSessionHandler stock = new FetchSessionHandler(new LogContext(), 1);

  @Test
  void asksAndAcceptsWhatTheStockClientDoes() {
    int incremental = 0;
    renewTopicIds();
    for (int round = 0; round < 5_000; round++) {
      List<Position> wanted = change();
      wanted.forEach(light::want);
      ByteBuffer written = ByteBuffer.allocate(light.maxBytes());
      light.write(written);
      var asked = new FetchRequestData(new ByteBufferAccessor(written.flip()), VERSION);
      assertThat(written.remaining()).isZero();
      assertThat(inAnyOrder(asked)).isEqualTo(inAnyOrder(stockRequest(wanted)));
      incremental += asked.sessionEpoch() > 0 ? 1 : 0;

      if (seldom()) {
        light.lost();
        stock.handleError(Errors.NETWORK_EXCEPTION.exception());
      } else {
        FetchResponseData answer = answer(wanted, asked.sessionEpoch() == 0);
        assertThat(light.accept(FetchAnswer.read(bytesOf(answer))))
            .isEqualTo(stock.handleResponse(FetchResponse.of(answer), VERSION));
      }
    }
    assertThat(incremental).isBetween(1_000, 4_900);
  }

  private List<Position> change() {
    if (seldom()) {
      renewTopicIds();
    }
    for (Position position : positions) {
      position.next += position.next < 0 ? 1 : random.nextInt(2);
      position.route.epoch += seldom() ? 1 : 0;
    }
    return positions.stream().filter(_ -> !seldom()).toList();
  }

  private void renewTopicIds() {
    long run = random.nextLong();
    positions.forEach(it -> it.route.topicId = new Uuid(run, it.route.name().topic().charAt(0)));
  }

  private FetchRequestData stockRequest(List<Position> wanted) {
    FetchSessionHandler.Builder builder = stock.newBuilder();
    for (Position position : wanted) {
      Route route = position.route;
      builder.add(
          route.name(),
          new FetchRequest.PartitionData(
              route.topicId,
              position.next,
              FetchRequest.INVALID_LOG_START_OFFSET,
              Stock.PARTITION_FETCH_BYTES,
              RequestUtils.getLeaderEpoch(route.epoch)));
    }
    var asked = builder.build();
    FetchRequest request =
        FetchRequest.Builder.forConsumer(VERSION, 500, 1, asked.toSend())
            .setMaxBytes(Stock.FETCH_BYTES)
            .metadata(asked.metadata())
            .removed(asked.toForget())
            .replaced(asked.toReplace())
            .build(VERSION);
    return new FetchRequestData(new ByteBufferAccessor(bytesOf(request.data())), VERSION);
  }

  /** Mostly sound. Sometimes a refusal, or with a partition too many or too few. */
  private FetchResponseData answer(List<Position> wanted, boolean full) {
    var answer = new FetchResponseData().setSessionId(seldom() ? 0 : random.nextInt(1, 9));
    if (seldom()) {
      Errors error =
          random.nextBoolean()
              ? Errors.FETCH_SESSION_ID_NOT_FOUND
              : Errors.INVALID_FETCH_SESSION_EPOCH;
      return answer.setErrorCode(error.code());
    }
    for (Position position : seldom() ? positions : wanted) {
      if (full ? !seldom() : random.nextBoolean()) {
        var part = FetchResponse.partitionResponse(position.route.name().partition(), Errors.NONE);
        answer
            .responses()
            .add(
                new FetchResponseData.FetchableTopicResponse()
                    .setTopicId(position.route.topicId)
                    .setPartitions(List.of(part)));
      }
    }
    return answer;
  }

  private static List<Object> inAnyOrder(FetchRequestData request) {
    return List.of(
        request.duplicate().setTopics(List.of()).setForgottenTopicsData(List.of()),
        request.topics().stream()
            .flatMap(topic -> topic.partitions().stream().map(each -> topic.topicId() + " " + each))
            .sorted()
            .toList(),
        request.forgottenTopicsData().stream()
            .flatMap(topic -> topic.partitions().stream().map(each -> topic.topicId() + " " + each))
            .sorted()
            .toList());
  }

  private boolean seldom() {
    return random.nextInt(30) == 0;
  }
}
