package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class TopicSearchTest {
  private final BothSides sides = new BothSides();
  private final Uuid topic = sides.createInKafka("orders");
  private final CompletableFuture<KafkaView> controller = new CompletableFuture<>();
  private final BlockingQueue<CompletableFuture<AbstractResponse>> sent =
      new LinkedBlockingQueue<>();
  private CompletableFuture<Set<Uuid>> found;

  @BeforeEach
  void ask() {
    IntStream.range(0, 3).forEach(sides::start);
    KafkaView last = sides.view();
    var search =
        new TopicSearch(
            () -> last,
            () -> controller,
            (_, _) -> {
              var answer = new CompletableFuture<AbstractResponse>();
              sent.add(answer);
              return answer;
            });
    found = search.find(Set.of(topic));
  }

  @Test
  void theControllersLatestWordCountsAndNotTheLastView() throws Exception {
    sides.log(new RemoveTopicRecord().setTopicId(topic));
    sides.createInKafka("orders");
    controller.complete(sides.view());

    assertThat(found.get()).isEmpty();
  }

  @Test
  void mostBrokersStandInForASilentController() throws Exception {
    sent.take().complete(naming(topic));
    assertThat(found).isNotDone();
    sent.take().complete(naming(topic));

    assertThat(found.get()).containsExactly(topic);
  }

  @Test
  void oneBrokerThatKnowsAnotherTopicOfThatNameOutweighsOneThatIsBehind() throws Exception {
    sent.take().complete(naming(Uuid.ONE_UUID));
    sent.take().complete(naming(topic));

    assertThat(found.get()).isEmpty();
  }

  private static AbstractResponse naming(Uuid id) {
    var data = new MetadataResponseData();
    data.topics()
        .add(new MetadataResponseData.MetadataResponseTopic().setName("orders").setTopicId(id));
    return new MetadataResponse(data, (short) 12);
  }
}
