package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.requests.DescribeClientQuotasResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

class KafkaPollTest {
  private static final Uuid ID = new Uuid(7, 7);
  private static final Polled.Copied COPIED = new Polled.Copied(0, Map.of(ID, "t"), false);

  /** What one broker believes. */
  private static final class Broker {
    final Set<Integer> living = new TreeSet<>(Set.of(0, 1, 2));
    final Map<String, Uuid> topics = new HashMap<>(Map.of("t", ID));
    String cluster = "theirs";
    boolean isUp = true;
  }

  private final List<Broker> brokers = List.of(new Broker(), new Broker(), new Broker());
  private final Set<String> hidden = new HashSet<>();
  private final Map<String, String> brokerConfigs = new HashMap<>();
  private final KafkaPoll poll =
      new KafkaPoll(List.of(node(0), node(1), node(2)), "theirs", this::answer);
  private String host = "broker";
  private String retentionMs = "1000";
  private Errors aclError = Errors.NONE;

  @Test
  void aTopicIsGoneOnlyOnceEveryBrokerLacksIt() {
    Broker informant = brokers.get(informantOf(take()));
    informant.topics.clear();
    assertThat(take().partition(ID, 0)).isNull();
    assertThat(take().hasDeleted(ID)).isFalse();

    brokers.forEach(it -> it.topics.clear());
    assertThat(take().hasDeleted(ID)).isTrue();
  }

  @Test
  void aBrokerThatIsListedAndSilentMayStillHaveIt() {
    int informant = informantOf(take());
    brokers.forEach(it -> it.topics.clear());
    brokers.get((informant + 1) % 3).isUp = false;
    assertThat(take().hasDeleted(ID)).isFalse();
  }

  @Test
  void aTopicThatAclsHideIsNotGone() {
    hidden.add("t");
    KafkaView view = take();
    assertThat(view.hasDeleted(ID)).isFalse();
    assertThat(view.polled().orElseThrow().unreadable().get("t")).contains("lacks Describe");
  }

  @Test
  void aNamesakeShowsADeletionOnlyIfItHasAnId() {
    brokers.forEach(it -> it.topics.put("t", Uuid.ZERO_UUID));
    assertThat(take().hasDeleted(ID)).isFalse();
    assertThat(take().polled().orElseThrow().unreadable().get("t")).contains("no id");

    var later = new Uuid(8, 8);
    brokers.forEach(it -> it.topics.put("t", later));
    assertThat(take().hasDeleted(ID)).isTrue();
    assertThat(take().partition(later, 0)).isNotNull();
  }

  @Test
  void anInformantStaysUntilTheOthersNoLongerListIt() {
    int first = informantOf(take());
    assertThat(Stream.generate(this::take).limit(20).map(KafkaPollTest::informantOf))
        .containsOnly(first);

    brokers.stream()
        .filter(it -> !it.equals(brokers.get(first)))
        .forEach(it -> it.living.remove(first));
    assertThat(informantOf(take())).isNotEqualTo(first);
  }

  @Test
  void anInformantThatFailsIsReplaced() {
    int first = informantOf(take());
    brokers.get(first).isUp = false;
    assertThatThrownBy(this::take).hasCauseInstanceOf(DisconnectException.class);
    assertThat(informantOf(take())).isNotEqualTo(first);
  }

  @Test
  void brokersThatAllHaveNewAddressesAreFoundThroughTheFile() {
    var _ = take();
    host = "elsewhere";
    assertThatThrownBy(this::take).hasCauseInstanceOf(KafkaException.class);
    assertThat(take().liveBrokers()).extracting(Node::host).containsOnly("elsewhere");
  }

  @Test
  void anotherClusterAtTheSameAddressesIsNotBelieved() {
    brokers.forEach(it -> it.cluster = "another");
    assertThatThrownBy(this::take).hasMessageContaining("another");
  }

  @Test
  void aTopicKeepsTheRetentionThatItInheritsFromAHiddenDefault() {
    assertThat(take().configs("t")).containsEntry("retention.ms", "1000");

    brokerConfigs.put("log.retention.ms", "1000");
    assertThat(take().configs("t")).isEmpty();
  }

  @Test
  void configsAreAskedForOnlyIfWantedOrForANewTopic() {
    var _ = take();
    retentionMs = "2000";
    assertThat(poll.take(COPIED, 1, false).configs("t")).containsValue("1000");

    brokers.forEach(it -> it.topics.put("u", new Uuid(9, 9)));
    assertThat(poll.take(COPIED, 2, false).configs("u")).containsValue("2000");
  }

  @Test
  void aclsThatCannotBeReadAreNotTakenForNone() {
    aclError = Errors.CLUSTER_AUTHORIZATION_FAILED;
    brokerConfigs.put("authorizer.class.name", "");
    KafkaView view = take();
    assertThat(view.polled().orElseThrow().unreadableAcls()).isPresent();
    assertThat(view.brokerConfigs(informantOf(view)).get("authorizer.class.name")).isNotBlank();
  }

  @Test
  void copyingOnePollOutdatesAllThatBeganBefore() {
    long raised = poll.take(COPIED, 5, true).offsetOnceCopied();
    assertThat(poll.take(COPIED, Integer.MAX_VALUE, true).offset()).isLessThan(raised);
    assertThat(poll.take(COPIED, raised + 1, true).offsetOnceCopied()).isGreaterThan(raised + 1);
  }

  private KafkaView take() {
    return poll.take(COPIED, 0, true);
  }

  private static int informantOf(KafkaView view) {
    return view.polled().orElseThrow().informant();
  }

  private static Node node(int id) {
    return new Node(id, "bootstrap", 9092 + id);
  }

  private CompletableFuture<AbstractResponse> answer(Node to, AbstractRequest.Builder<?> builder) {
    Broker broker = brokers.get(to.id());
    if (!broker.isUp || !List.of(host, "bootstrap").contains(to.host())) {
      return CompletableFuture.failedFuture(new DisconnectException("down"));
    }
    AbstractRequest request = builder.build();
    return CompletableFuture.completedFuture(
        switch (request.data()) {
          case MetadataRequestData it ->
              new MetadataResponse(metadata(broker, it), request.version());
          case DescribeConfigsRequestData it -> new DescribeConfigsResponse(configs(it));
          case DescribeAclsRequestData _ ->
              new DescribeAclsResponse(
                  new DescribeAclsResponseData().setErrorCode(aclError.code()), request.version());
          default -> new DescribeClientQuotasResponse(new DescribeClientQuotasResponseData());
        });
  }

  private MetadataResponseData metadata(Broker broker, MetadataRequestData request) {
    var answer = new MetadataResponseData().setClusterId(broker.cluster);
    for (int id : broker.living) {
      answer
          .brokers()
          .add(new MetadataResponseBroker().setNodeId(id).setHost(host).setPort(9092 + id));
    }
    List<String> names =
        request.topics() == null
            ? broker.topics.keySet().stream().filter(it -> !hidden.contains(it)).toList()
            : request.topics().stream().map(it -> it.name()).toList();
    for (String name : names) {
      var topic = new MetadataResponseTopic().setName(name);
      if (hidden.contains(name)) {
        topic.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      } else if (broker.topics.containsKey(name)) {
        topic.setTopicId(broker.topics.get(name));
        topic
            .partitions()
            .add(
                new MetadataResponsePartition()
                    .setReplicaNodes(List.of(0))
                    .setIsrNodes(List.of(0)));
      } else {
        topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
      }
      answer.topics().add(topic);
    }
    return answer;
  }

  private DescribeConfigsResponseData configs(DescribeConfigsRequestData request) {
    var answer = new DescribeConfigsResponseData();
    for (var resource : request.resources()) {
      var result = new DescribeConfigsResult().setResourceName(resource.resourceName());
      boolean isTopic = resource.resourceType() == ConfigResource.Type.TOPIC.id();
      (isTopic ? Map.of("retention.ms", retentionMs) : brokerConfigs)
          .forEach(
              (name, value) ->
                  result
                      .configs()
                      .add(
                          new DescribeConfigsResourceResult()
                              .setName(name)
                              .setValue(value)
                              .setConfigSource(ConfigSource.STATIC_BROKER_CONFIG.id())));
      answer.results().add(result);
    }
    return answer;
  }
}
