package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.link.KafkaView;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Topic;
import dev.baton.core.testing.Samples;
import dev.baton.groups.request.TopicIds;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.image.TopicImage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetiredTopicsTest {
  private final BothSides sides = new BothSides();
  private final Uuid orders = sides.createInKafka("orders");

  @BeforeEach
  void retire() {
    sides.configureInKafka("orders", "retention.ms", "-1");
    sides.topics.add(topic("orders", 1).setKafkaId(TopicIds.bytesOf(orders)).build());
    sides
        .adopted
        .setRetired(true)
        .putAllLastDigests(new LateChanges().digests(sides.view().image()));
    assertAgreed();
  }

  @Test
  void aTopicThatGrowsOnBatonGrowsInKafka() {
    sides.topics.set(0, topic("orders", 2).setKafkaId(TopicIds.bytesOf(orders)).build());
    assertThat(both().toExtend()).isEqualTo(sides.topics);

    sides.addPartition(orders, 1);
    assertAgreed();
  }

  @Test
  void aTopicThatIsRecreatedOnBatonIsDeletedInKafkaAndThenGetsAPlaceholder() {
    sides.topics.set(0, topic("orders", 1).build());
    assertThat(both().toDelete()).extracting(TopicImage::id).containsExactly(orders);
    assertThat(both().toExtend()).isEmpty();

    sides.log(new RemoveTopicRecord().setTopicId(orders));
    assertThat(both().toExtend()).isEqualTo(sides.topics);

    Uuid placeholder = sides.createInKafka("orders");
    sides.configureInKafka("orders", RetiredTopics.MARK.getKey(), RetiredTopics.MARK.getValue());
    assertAgreed();
    assertThat(both().counterpartOf(placeholder, "orders")).isEqualTo(sides.topics.getFirst());

    sides.topics.clear();
    assertThat(both().toDelete()).extracting(TopicImage::id).containsExactly(placeholder);
  }

  @ParameterizedTest
  @CsvSource({"create, topics", "grow, topics", "delete, topics", "configure, configs"})
  void whatAClientChangesInKafkaIsReportedAndLeftAlone(String change, String kind) {
    switch (change) {
      case "create" -> sides.createInKafka("late");
      case "grow" -> sides.addPartition(orders, 1);
      case "delete" -> sides.log(new RemoveTopicRecord().setTopicId(orders));
      default -> sides.configureInKafka("orders", "retention.ms", "1");
    }

    assertThat(lateChange().orElseThrow()).contains("Kafka's " + kind + " were changed");
    assertThat(both().toDelete()).isEmpty();
    assertThat(both().toExtend()).isEmpty();
  }

  @Test
  void aNewTopicThatKafkaAutoCreatedFirstIsMended() {
    sides.topics.add(topic("fresh", 6).build());
    Uuid fresh = createOnBatonNode("fresh");
    assertThat(both().toExtend()).extracting(Topic::getName).containsExactly("fresh");
    assertThat(lateChange()).isEmpty();

    sides.configureInKafka("fresh", RetiredTopics.MARK.getKey(), RetiredTopics.MARK.getValue());
    for (int index = 1; index < 6; index++) {
      assertThat(both().describes("fresh")).isFalse();
      sides.addPartition(fresh, index);
    }

    assertThat(both().describes("fresh")).isTrue();
    assertAgreed();
  }

  @Test
  void aTopicThatKafkaAutoCreatedTooLargeIsReplacedInOneTurn() {
    Leg leg = Samples.leg(1, Samples.CLUSTER, List.of(7));
    sides.topics.add(topic("fresh", 0).addFirstLegs(leg).build());
    Uuid fresh = createOnBatonNode("fresh");
    sides.log(
        new PartitionRecord()
            .setTopicId(fresh)
            .setPartitionId(1)
            .setReplicas(List.of(7))
            .setIsr(List.of(7)));

    assertThat(
            new TopicRequests(both(), _ -> null, List.of(7))
                .of(both().toDelete(), both().toExtend()))
        .map(it -> it.apiKey())
        .containsExactly(ApiKeys.DELETE_TOPICS, ApiKeys.CREATE_TOPICS);
    assertThat(lateChange()).isEmpty();
  }

  @Test
  void aTopicWithRecordsOnABrokerNeverBecomesAPlaceholder() {
    sides.topics.add(topic("fresh", 6).build());
    sides.createInKafka("fresh");

    assertThat(both().toExtend()).isEmpty();
    assertThat(both().toDelete()).isEmpty();
    assertThat(lateChange()).isPresent();
  }

  @Test
  void aTopicThatWasRetiredAtLevel9IsDeletedInKafkaToo() {
    Uuid old = createOnBatonNode("old");
    sides.adopted.clearLastDigests().putLastDigests("topics", 1).putLastDigests("configs", 1);
    sides.topics.add(topic("old", 4).build());

    assertThat(both().toDelete()).extracting(TopicImage::id).containsExactly(old);
  }

  private Uuid createOnBatonNode(String name) {
    sides.register(7, KafkaView.incarnationOf(sides.realmId(), 7), SecurityProtocol.PLAINTEXT);
    Uuid id = sides.createInKafka(name);
    sides.log(
        new PartitionChangeRecord()
            .setTopicId(id)
            .setPartitionId(0)
            .setReplicas(List.of(7))
            .setIsr(List.of(7))
            .setLeader(7));
    return id;
  }

  private void assertAgreed() {
    assertThat(both().toDelete()).isEmpty();
    assertThat(both().toExtend()).isEmpty();
    assertThat(lateChange()).isEmpty();
  }

  private Optional<String> lateChange() {
    return new LateChanges().since(sides, sides.view());
  }

  private RetiredTopics both() {
    return new RetiredTopics(sides.view(), sides);
  }

  private static Topic.Builder topic(String name, int partitions) {
    return Topic.newBuilder()
        .setName(name)
        .addAllFirstLegs(Collections.nCopies(partitions, Leg.getDefaultInstance()));
  }
}
