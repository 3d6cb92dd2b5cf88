package dev.baton.adopt.link;

import static org.apache.kafka.common.config.ConfigResource.Type.BROKER;
import static org.apache.kafka.common.config.ConfigResource.Type.TOPIC;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeClientQuotasRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/**
 * Asks Kafka's brokers for their metadata, as any client may. It blocks, is for one thread, and
 * throws if Kafka does not answer.
 *
 * <p>One broker, the informant, gives all answers, so that they never go back. A broker that is cut
 * off from its controller goes on answering, so another must still list the informant as alive.
 */
public final class KafkaPoll {
  private static final int TOPICS_IN_A_REQUEST = 500;

  /** One informant's answers. */
  record Answers(
      int informant,
      MetadataResponseData metadata,
      DescribeAclsResponseData acls,
      boolean refusesByDefault,
      Configs configs,
      Absences absences) {}

  /** {@code ofTopics} are by name. */
  record Configs(
      DescribeConfigsResult ofBroker,
      Map<String, DescribeConfigsResult> ofTopics,
      DescribeClientQuotasResponseData quotas) {}

  /** Those of the catalog's topics that Kafka lacks, and the names that it hides from Baton. */
  record Absences(Set<Uuid> gone, Set<String> hidden) {}

  private final List<Node> bootstrap;
  private final String clusterId;
  private final BiFunction<Node, AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>>
      link;
  private final LookUps lookUps;
  private List<Node> brokers = List.of();
  private @Nullable Node informant;
  private @Nullable Answers last;
  private @Nullable KafkaView lastView;

  public KafkaPoll(
      List<Node> bootstrap,
      String clusterId,
      BiFunction<Node, AbstractRequest.Builder<?>, CompletableFuture<AbstractResponse>> link) {
    this.bootstrap = bootstrap;
    this.clusterId = clusterId;
    this.link = link;
    lookUps = new LookUps(link);
  }

  /**
   * Configs are most of the work. Unless they are wanted, it asks only if the topics are others.
   */
  public KafkaView take(Polled.Copied copied, long offset, boolean wantsConfigs) {
    // After any failure the search starts afresh, as all brokers may have new addresses.
    Node previous = informant;
    informant = null;
    Node asked = chooseInformant(previous);
    var metadata = ofThisCluster(link.apply(asked, MetadataRequest.Builder.allTopics()));
    var acls =
        (DescribeAclsResponseData)
            ask(asked, new DescribeAclsRequest.Builder(AclBindingFilter.ANY));
    // Kafka logs each refusal, so it is asked only where none is expected.
    boolean refusesByDefault =
        copied.allowsEveryone()
            && DefaultAccess.isRefused(acls, it -> link.apply(asked, it).join());
    Answers before = last;
    Configs configs =
        wantsConfigs || before == null || !namesIn(metadata).equals(namesIn(before.metadata()))
            ? configs(asked, List.copyOf(namesIn(metadata).keySet()))
            : before.configs();
    informant = asked;
    var answers =
        new Answers(
            asked.id(), metadata, acls, refusesByDefault, configs, absences(metadata, copied));
    KafkaView view =
        lastView != null && answers.equals(before)
            ? PolledImage.repeat(lastView, offset)
            : PolledImage.of(answers, offset);
    last = answers;
    lastView = view;
    return view;
  }

  private Node chooseInformant(@Nullable Node present) {
    List<Node> others = brokers.stream().filter(it -> !it.equals(present)).toList();
    List<Node> rest = present == null ? bootstrap : List.of(present);
    var whoLives = new MetadataRequest.Builder(List.of(), false);
    brokers =
        ofThisCluster(
                lookUps
                    .ask(others, whoLives)
                    .exceptionallyCompose(_ -> lookUps.ask(rest, whoLives)))
            .brokers()
            .stream()
            .map(it -> new Node(it.nodeId(), it.host(), it.port()))
            .toList();
    return present != null && brokers.contains(present)
        ? present
        : lookUps.findRunning(brokers).join();
  }

  /** A broker of ZooKeeper's that has just started lists no broker, and no topic. */
  private MetadataResponseData ofThisCluster(CompletableFuture<AbstractResponse> answer) {
    var metadata = (MetadataResponseData) answer.join().data();
    if (!clusterId.equals(metadata.clusterId())) {
      throw new KafkaException(
          "a broker of cluster %s answers in place of %s"
              .formatted(metadata.clusterId(), clusterId));
    } else if (metadata.brokers().isEmpty()) {
      throw new KafkaException("a broker has no metadata yet");
    }
    return metadata.setThrottleTimeMs(0);
  }

  private static Map<String, Uuid> namesIn(MetadataResponseData metadata) {
    return metadata.topics().stream()
        .collect(Collectors.toMap(MetadataResponseTopic::name, MetadataResponseTopic::topicId));
  }

  private Configs configs(Node asked, List<String> topics) {
    var ofTopics = new HashMap<String, DescribeConfigsResult>();
    for (List<String> some :
        topics.stream().gather(Gatherers.windowFixed(TOPICS_IN_A_REQUEST)).toList()) {
      describe(asked, TOPIC, some).forEach(it -> ofTopics.put(it.resourceName(), it));
    }
    return new Configs(
        describe(asked, BROKER, List.of(asked.idString())).getFirst(),
        ofTopics,
        (DescribeClientQuotasResponseData)
            ask(asked, new DescribeClientQuotasRequest.Builder(ClientQuotaFilter.all())));
  }

  private List<DescribeConfigsResult> describe(
      Node asked, ConfigResource.Type type, List<String> names) {
    var request = new DescribeConfigsRequestData();
    for (String name : names) {
      request
          .resources()
          .add(
              new DescribeConfigsResource()
                  .setResourceType(type.id())
                  .setResourceName(name)
                  .setConfigurationKeys(null));
    }
    return ((DescribeConfigsResponseData) ask(asked, new DescribeConfigsRequest.Builder(request)))
        .results();
  }

  /**
   * A topic is gone only if every live broker, asked for it by name, knows none or another. The
   * informant alone may be behind, and a list of all topics leaves out those that ACLs hide.
   */
  private Absences absences(MetadataResponseData metadata, Polled.Copied copied) {
    var missing = new HashMap<>(copied.topics());
    metadata.topics().forEach(it -> missing.remove(it.topicId()));
    if (missing.isEmpty()) {
      return new Absences(Set.of(), Set.of());
    }
    var request = new MetadataRequest.Builder(List.copyOf(Set.copyOf(missing.values())), false);
    var hidden = new HashSet<String>();
    for (Node broker : brokers) {
      var found = new HashMap<String, MetadataResponseTopic>();
      try {
        ofThisCluster(lookUps.ask(List.of(broker), request))
            .topics()
            .forEach(it -> found.put(it.name(), it));
      } catch (CompletionException | KafkaException _) {
        return new Absences(Set.of(), hidden);
      }
      found.values().stream()
          .filter(it -> it.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code())
          .forEach(it -> hidden.add(it.name()));
      missing.entrySet().removeIf(it -> !isGone(it.getKey(), found.get(it.getValue())));
    }
    return new Absences(Set.copyOf(missing.keySet()), hidden);
  }

  private static boolean isGone(Uuid id, @Nullable MetadataResponseTopic namesake) {
    return namesake != null
        && (namesake.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()
            || !(namesake.topicId().equals(id) || namesake.topicId().equals(Uuid.ZERO_UUID)));
  }

  private ApiMessage ask(Node broker, AbstractRequest.Builder<?> request) {
    return link.apply(broker, request).join().data();
  }
}
