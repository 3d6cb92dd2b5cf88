package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.adopt.BothSides;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TopicSearchTest {
  private final BothSides sides = new BothSides();
  private final Uuid topic = sides.createInKafka("orders");
  private final CompletableFuture<KafkaView> controller = new CompletableFuture<>();
  private final BlockingQueue<CompletableFuture<AbstractResponse>> sent =
      new LinkedBlockingQueue<>();
  private final Set<Uuid> asked = new HashSet<>(Set.of(topic));
  private final Set<Integer> dead = new HashSet<>();
  private CompletableFuture<Set<Uuid>> found = new CompletableFuture<>();

  private void ask(int brokers, boolean lostByAll) {
    IntStream.range(0, brokers).forEach(sides::start);
    KafkaView last = sides.view();
    var search =
        new TopicSearch(
            () -> last,
            () -> controller,
            (broker, _) -> {
              if (dead.contains(broker.id())) {
                return CompletableFuture.failedFuture(new DisconnectException());
              }
              var answer = new CompletableFuture<AbstractResponse>();
              sent.add(answer);
              return answer;
            });
    found = search.find(asked, lostByAll);
  }

  @Test
  void theControllersLatestWordCountsAndNotTheLastView() throws Exception {
    ask(3, false);
    sides.log(new RemoveTopicRecord().setTopicId(topic));
    sides.createInKafka("orders");
    controller.complete(sides.view());

    assertThat(found.get()).isEmpty();
  }

  @Test
  void mostBrokersStandInForASilentController() throws Exception {
    ask(3, false);
    sent.take().complete(naming(topic));
    assertThat(found).isNotDone();
    sent.take().complete(naming(topic));

    assertThat(found.get()).containsExactly(topic);
  }

  @Test
  void oneBrokerThatKnowsAnotherTopicOfThatNameOutweighsOneThatIsBehind() throws Exception {
    ask(3, false);
    sent.take().complete(naming(Uuid.ONE_UUID));
    sent.take().complete(naming(topic));

    assertThat(found.get()).isEmpty();
  }

  @Test
  void survivorsVouchForTheTopicsThatTheyHoldAndForNoOther() throws Exception {
    Uuid other = sides.createInKafka("other");
    asked.add(other);
    place(topic, 5);
    place(other, 0, 5);
    loseControllersAnd(0, 1, 2, 3, 4);
    ask(6, true);
    sent.forEach(it -> it.complete(naming(topic, other)));

    assertThat(found.get()).containsExactly(topic);
  }

  @Test
  void aSurvivorThatKnowsAnotherTopicOfThatNameOutweighsTheReplicas() throws Exception {
    place(topic, 5);
    loseControllersAnd(0, 1, 2, 3, 4);
    ask(7, true);
    assertThat(found).isNotDone();
    sent.take().complete(naming(topic));
    sent.take().complete(naming(Uuid.ONE_UUID));

    assertThat(found.get()).isEmpty();
  }

  @Test
  void replicasDoNotStandInForAControllerThatAnotherNodeReaches() throws Exception {
    loseControllersAnd(1, 2);
    ask(3, false);
    sent.forEach(it -> it.complete(naming(topic)));

    assertThatThrownBy(found::get).hasCauseInstanceOf(DisconnectException.class);
  }

  @Test
  void nothingIsConfirmedWithoutAnyBroker() {
    loseControllersAnd(0, 1, 2);
    ask(3, true);

    assertThatThrownBy(found::get).hasCauseInstanceOf(DisconnectException.class);
  }

  private void loseControllersAnd(Integer... brokers) {
    controller.completeExceptionally(new DisconnectException());
    dead.addAll(Set.of(brokers));
  }

  private void place(Uuid id, Integer... brokers) {
    sides.log(
        new PartitionChangeRecord()
            .setTopicId(id)
            .setPartitionId(0)
            .setReplicas(List.of(brokers))
            .setDirectories(Stream.of(brokers).map(_ -> Uuid.ZERO_UUID).toList()));
  }

  private static AbstractResponse naming(Uuid... ids) {
    var data = new MetadataResponseData();
    for (Uuid id : ids) {
      data.topics()
          .add(
              new MetadataResponseData.MetadataResponseTopic()
                  .setName(data.topics().isEmpty() ? "orders" : "other")
                  .setTopicId(id));
    }
    return new MetadataResponse(data, (short) 12);
  }
}
