package dev.baton.adopt.survey;

import static dev.baton.adopt.survey.Objections.check;
import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;

import dev.baton.adopt.importer.OffsetsLog;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.BrokerQuestions.Writer;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.model.Sizes;
import dev.baton.kafka.admin.ForeignSettings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.metadata.ControllerRegistration;

/** Asks Kafka's own nodes what its metadata log does not say. It changes nothing. */
public final class KafkaSurvey implements AutoCloseable {
  private static final Set<String> UNSUPPORTED_GROUPS = Set.of("share", "streams");
  private static final List<AclOperation> RIGHTS =
      List.of(AclOperation.CLUSTER_ACTION, AclOperation.ALTER, AclOperation.DESCRIBE_CONFIGS);

  /**
   * What the survey has found.
   *
   * @param bytes of each partition's largest replica
   * @param commitBytes the heap that each partition's committed offsets would take
   * @param unreadLogs those whose format is still unknown
   */
  public record Outcome(
      List<Check> checks,
      Map<TopicPartition, Long> bytes,
      Map<TopicPartition, Long> commitBytes,
      long unreadLogs) {}

  private final Supplier<KafkaView> latest;
  private final KafkaSettings settings;
  private final KafkaLink toBrokers;
  private final KafkaLink toControllers;
  private final BrokerQuestions questions;
  private final OldFormats oldFormats;

  public KafkaSurvey(KafkaCluster kafka) {
    this(kafka::view, kafka.settings(), kafka.newLink("survey"));
  }

  /** The link stays the caller's to close. */
  KafkaSurvey(Supplier<KafkaView> latest, KafkaSettings settings, KafkaLink toBrokers) {
    this.latest = latest;
    this.settings = settings;
    this.toBrokers = toBrokers;
    questions = new BrokerQuestions(toBrokers);
    oldFormats = new OldFormats(toBrokers);
    toControllers = new KafkaLink("survey-controllers", settings.forControllers());
  }

  /** They lack what {@link ServerConfigs#withDefaultsOf} adds. */
  public CompletableFuture<ServerConfigs> configs() {
    KafkaView view = latest.get();
    if (view.polled().isPresent()) {
      ServerConfigs polled = ServerConfigs.ofInformant(view);
      return configsOf(toBrokers, view.liveBrokers(), _ -> false)
          .thenApply(
              all -> {
                all.given().putAll(polled.brokers());
                return new ServerConfigs(all.given(), polled.controllers());
              });
    }
    List<Node> controllers =
        view.image().cluster().controllers().values().stream().map(this::addressOf).toList();
    return configsOf(toBrokers, view.liveBrokers(), ServerConfigs::isDynamicDefault)
        .thenCombine(
            configsOf(toControllers, controllers, _ -> false),
            (ofBrokers, ofControllers) ->
                new ServerConfigs(ofBrokers.given(), ofControllers.given()));
  }

  /** What running clients and the partitions' own state have against taking them. */
  public CompletableFuture<Outcome> examine(List<KafkaPartition> taken, long wallClockMs) {
    KafkaView view = latest.get();
    if (view.polled().isPresent()) {
      return new ClientSurvey(questions, oldFormats, settings).examine(view, taken, wallClockMs);
    }
    var transactions = questions.transactionalIds(view.liveBrokers());
    var groups = questions.groups(view.liveBrokers());
    var commits =
        groups.thenCompose(
            it -> questions.commits(view.liveBrokers(), it, CommitSizes.GROUPS_IN_A_REQUEST));
    List<KafkaPartition> ofGroups = offsetsPartitions(view);
    List<KafkaPartition> all = Stream.concat(taken.stream(), ofGroups.stream()).toList();
    var writers = questions.writers(view.liveBrokers(), all);
    var formats = oldFormats.among(all, view);
    var sizes = questions.sizes(view.liveBrokers());
    var rights = missingRights(view.liveBrokers());
    return CompletableFuture.allOf(transactions, writers, commits, sizes, formats, rights)
        .thenApply(
            _ -> {
              Stream<String> silent =
                  Stream.of(transactions.join(), writers.join(), groups.join(), sizes.join())
                      .flatMap(it -> it.firstMissing().stream());

              var transactional = transactional(transactions.join(), writers.join(), wallClockMs);
              return new Outcome(
                  List.of(
                      check(
                          "brokers",
                          silent,
                          "all " + view.liveBrokers().size() + " that are up answer"),
                      check(
                          "rights",
                          rights.join().given().values().stream()
                              .filter(it -> !it.isEmpty())
                              .map(
                                  it ->
                                      "Baton's user lacks %s on Kafka's cluster; add it to super.users, or log in as the brokers do"
                                          .formatted(it)),
                          "Baton's user has a broker's rights on the cluster"),
                      transactional.toTopics(),
                      transactional.toGroups(),
                      ofGroups(
                          groups.join(),
                          commits.join(),
                          oversized(commits.join(), ofGroups.size())),
                      formats(formats.join()),
                      Check.of(
                          "health",
                          Result.WARNING,
                          unsettled(taken, view),
                          "all of Kafka's replicas are in sync"),
                      Check.of(
                          "quotas",
                          Result.WARNING,
                          droppedQuotas(view),
                          "Baton enforces all of Kafka's quotas")),
                  largest(sizes.join()),
                  commits.join().byPartition(),
                  formats.join().unread());
            });
  }

  /** On the brokers that answer. */
  public CompletableFuture<List<String>> groupsWithMembers() {
    return questions
        .groups(latest.get().liveBrokers())
        .thenApply(it -> ClientSurvey.withMembers(it).toList());
  }

  /** Of each partition's largest replica on the brokers that answer. */
  public CompletableFuture<Map<TopicPartition, Long>> sizes() {
    return questions.sizes(latest.get().liveBrokers()).thenApply(KafkaSurvey::largest);
  }

  static Map<TopicPartition, Long> largest(Answers<Map<TopicPartition, Long>> sizes) {
    var bytes = new HashMap<TopicPartition, Long>();
    sizes
        .given()
        .values()
        .forEach(it -> it.forEach((name, size) -> bytes.merge(name, size, Math::max)));
    return bytes;
  }

  @Override
  public void close() {
    toControllers.close();
  }

  /** A controller may have several listeners, and the operator has named the one to use. */
  private Node addressOf(ControllerRegistration controller) {
    List<Integer> named = settings.controllers().stream().map(Node::port).toList();
    return controller.listeners().values().stream()
        .map(it -> new Node(controller.id(), it.host(), it.port()))
        .max(Comparator.comparing(it -> named.contains(it.port())))
        .orElseThrow();
  }

  static Stream<String> droppedQuotas(KafkaView view) {
    return view.image().clientQuotas().entities().entrySet().stream()
        .flatMap(
            it -> ForeignSettings.ofQuotas(it.getKey(), it.getValue().quotas()).refused().stream())
        .map(cause -> "a quota is left behind for " + cause);
  }

  private static Stream<String> unsettled(List<KafkaPartition> taken, KafkaView view) {
    return taken.stream()
        .filter(it -> it.replicas().stream().noneMatch(view::isBaton))
        .filter(it -> it.isReassigning() || !it.isr().containsAll(it.replicas()))
        .map(it -> it.name() + " would wait, as Kafka is reassigning it or lacks a replica");
  }

  static TransactionalWriters transactional(
      Answers<Map<Long, String>> transactions, Answers<List<Writer>> writers, long wallClockMs) {
    var ids = new HashMap<Long, String>();
    transactions.given().values().forEach(ids::putAll);
    var found = new TransactionalWriters(ids, wallClockMs);
    writers.given().values().stream()
        .flatMap(List::stream)
        .forEach(it -> found.add(it.topic(), it.producer()));
    return found;
  }

  private static CompletableFuture<Answers<Map<String, String>>> configsOf(
      KafkaLink link, List<Node> nodes, Predicate<String> asInFile) {
    return Answers.of(
        link,
        nodes,
        node -> {
          var resource =
              new DescribeConfigsRequestData.DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.BROKER.id())
                  .setResourceName(node.idString())
                  .setConfigurationKeys(null);
          return new DescribeConfigsRequest.Builder(
              new DescribeConfigsRequestData()
                  .setResources(List.of(resource))
                  .setIncludeSynonyms(true));
        },
        response -> {
          var result = ((DescribeConfigsResponseData) response.data()).results().getFirst();
          Errors.forCode(result.errorCode()).maybeThrow();
          var configs = new HashMap<String, String>();
          for (var config : result.configs()) {
            (asInFile.test(config.name()) ? valueInFile(config) : valueInForce(config))
                .ifPresent(value -> configs.put(config.name(), value));
          }
          return configs;
        });
  }

  private static Optional<String> valueInForce(DescribeConfigsResourceResult config) {
    boolean isSecret =
        config.isSensitive() && config.configSource() != ConfigSource.DEFAULT_CONFIG.id();
    return isSecret ? Optional.of("") : Optional.ofNullable(config.value());
  }

  /** Synonyms come in the order of their precedence. */
  private static Optional<String> valueInFile(DescribeConfigsResourceResult config) {
    return config.synonyms().stream()
        .filter(it -> it.name().equals(config.name()))
        .filter(
            it ->
                it.source() == ConfigSource.STATIC_BROKER_CONFIG.id()
                    || it.source() == ConfigSource.DEFAULT_CONFIG.id())
        .findFirst()
        .map(it -> it.value());
  }

  /** Kafka says of nobody that it is a super user, but it does list what a user may do. */
  private CompletableFuture<Answers<List<AclOperation>>> missingRights(List<Node> brokers) {
    return Answers.of(
        toBrokers,
        brokers,
        _ ->
            new DescribeClusterRequest.Builder(
                new DescribeClusterRequestData().setIncludeClusterAuthorizedOperations(true)),
        response -> {
          int granted =
              ((DescribeClusterResponseData) response.data()).clusterAuthorizedOperations();
          return RIGHTS.stream().filter(it -> (granted & (1 << it.code())) == 0).toList();
        });
  }

  private static List<KafkaPartition> offsetsPartitions(KafkaView view) {
    return Stream.ofNullable(view.image().topics().getTopic(GROUP_METADATA_TOPIC_NAME))
        .flatMap(topic -> view.partitions(topic).stream())
        .toList();
  }

  static Check formats(OldFormats.Found found) {
    if (found.old().isEmpty() && found.unread() > 0) {
      return new Check(
          "formats",
          Result.WARNING,
          found.unread() + " logs were not read in time; repeat the command to go on with them");
    }
    return check(
        "formats",
        found.old().stream()
            .map(
                it ->
                    it
                        + " begins with records in a format from before Kafka 0.11; delete those, or copy the topic to a new one"),
        "no log begins in a format from before Kafka 0.11");
  }

  private static Stream<String> unsupported(Answers<List<ListedGroup>> groups) {
    return groups.given().values().stream()
        .flatMap(List::stream)
        .filter(it -> UNSUPPORTED_GROUPS.contains(it.groupType().toLowerCase(Locale.ROOT)))
        .map(
            it ->
                "'%s' is a %s group, which Baton does not support; move its members to a consumer group, and delete it"
                    .formatted(it.groupId(), it.groupType()));
  }

  static Check ofGroups(
      Answers<List<ListedGroup>> groups, CommitSizes sizes, Stream<String> oversized) {
    Check found =
        check(
            "groups",
            Stream.concat(unsupported(groups), oversized),
            "Baton can take all of Kafka's groups");
    return found.result() == Result.OK && sizes.unmeasured() > 0
        ? new Check(
            found.name(),
            Result.WARNING,
            "the offsets of " + sizes.unmeasured() + " groups were not measured in time")
        : found;
  }

  private static Stream<String> oversized(CommitSizes sizes, int partitions) {
    return sizes.byOffsetsPartition(Math.max(partitions, 1)).entrySet().stream()
        .filter(it -> it.getValue() > OffsetsLog.MAX_BYTES)
        .map(
            it ->
                "the offsets in %s-%d take %s, and Baton imports up to %s; delete unused groups"
                    .formatted(
                        GROUP_METADATA_TOPIC_NAME,
                        it.getKey(),
                        Sizes.text(it.getValue()),
                        Sizes.text(OffsetsLog.MAX_BYTES)));
  }
}
