package dev.baton.adopt.survey;

import static org.apache.kafka.common.internals.Topic.isInternal;

import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaSettings;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.OpenLogins;
import dev.baton.core.api.Access;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.KafkaFitness;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.model.Sizes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * Puts the questions of a move's plan to a Kafka cluster, for a realm that does not exist yet. It
 * only reads. Where a part of Kafka cannot be asked, it goes on with the rest.
 */
public final class KafkaCheck {
  private static final int PATIENCE_MS = 15_000;

  /** The checks that need the metadata log, and those that need the controllers' configs. */
  private static final Set<String> OF_LOG =
      Set.of("versions", "coordinators", "nodes", "group configs", "quotas");

  private static final Set<String> OF_CONTROLLERS = Set.of("elections", "zookeeper");

  /** One of the nodes that are to adopt Kafka. The others are taken to have the same listeners. */
  public record OwnNode(int id, OwnListeners listeners) {}

  private final Map<String, String> properties;
  private final Optional<OwnNode> own;
  private final int nodes;
  private final List<Check> checks = new ArrayList<>();
  private final List<String> unchecked = new ArrayList<>();
  private final List<String> listeners = new ArrayList<>();

  private KafkaCheck(Map<String, String> properties, Optional<OwnNode> own, int nodes) {
    this.properties = properties;
    this.own = own;
    this.nodes = nodes;
  }

  /** It takes the properties as {@code init} does, and blocks. */
  public static KafkaFitness run(Map<String, String> properties, Optional<OwnNode> own, int nodes)
      throws InterruptedException {
    var check = new KafkaCheck(properties, own, nodes);
    try {
      KafkaSettings settings = KafkaSettings.read(properties);
      try (var _ = new OpenLogins(settings);
          Admin admin = Admin.create(settings.forBrokers())) {
        FirstContact contact = FirstContact.with(settings, admin, PATIENCE_MS);
        if (settings.isAsClient()) {
          check.runAsClient(contact);
        } else {
          check.run(contact, admin);
        }
      }
    } catch (KafkaException e) {
      check.refuse("connection", String.valueOf(e.getMessage()));
      check.unchecked.add("All the rest, which needs the brokers' answers.");
    }
    return new KafkaFitness(check.checks, check.unchecked, check.listeners);
  }

  private void run(FirstContact contact, Admin admin) throws InterruptedException {
    KafkaView view;
    boolean hasLog = true;
    try {
      view = contact.readLog();
      checks.add(new Check("metadata", Result.OK, "Baton can follow Kafka's KRaft controllers"));
    } catch (KafkaException e) {
      refuse("metadata", String.valueOf(e.getMessage()));
      view = contact.dialled(describe(contact, admin));
      hasLog = false;
    }
    KafkaView seen = view;
    boolean lacksControllers;
    try (var toBrokers = new KafkaLink("check", contact.settings().forBrokers());
        var survey = new KafkaSurvey(() -> seen, contact.settings(), toBrokers)) {
      ServerConfigs configs = survey.configs().join();
      List<KafkaPartition> partitions = partitionsOf(view);
      lacksControllers = configs.controllers().isEmpty();
      if (lacksControllers) {
        configs = new ServerConfigs(configs.brokers(), Map.of(-1, Map.of()));
      }
      Map<String, Map<String, String>> fitting = LoginObjections.fittingListeners(view, configs);
      addObjections(view, configs, fitting, partitions);
      addAdvice(view, configs, fitting);
      addOutcome(examine(survey, partitions));
    }
    unchecked.add(
        "Whether clients and Kafka's brokers reach the nodes and trust their certificates, and which libraries the clients use. Kafka shows neither.");
    if (!hasLog) {
      checks.removeIf(it -> OF_LOG.contains(it.name()) || OF_CONTROLLERS.contains(it.name()));
      unchecked.add(
          "Kafka's release, the controllers' ids and configs, groups' configs, quotas and delegation tokens, which need its metadata log.");
    } else if (lacksControllers) {
      checks.removeIf(it -> OF_CONTROLLERS.contains(it.name()));
      refuse(
          "controllers",
          "none has given its configs; Baton must reach their registered addresses as a super user, and they register only from metadata.version 3.7");
      unchecked.add("Unclean elections and a migration from ZooKeeper, which need those configs.");
    }
  }

  private void runAsClient(FirstContact contact) {
    KafkaView view = contact.poll();
    try (var toBrokers = new KafkaLink("check", contact.settings().forBrokers());
        var survey = new KafkaSurvey(() -> view, contact.settings(), toBrokers)) {
      List<KafkaPartition> partitions = partitionsOf(view);
      // Without a node's settings, its listeners are taken to have logins.
      addObjections(
          view,
          survey.configs().join(),
          Map.of("clients", Map.of("protocol", "SASL_SSL", "sasl", "SCRAM-SHA-512")),
          partitions);
      addOutcome(examine(survey, partitions));
    }
    if (own.isEmpty()) {
      unchecked.add(
          "The nodes' settings, for want of --config. If Kafka has ACLs, they need a listener with logins.");
    }
    unchecked.add(
        "Which producers write directly to Kafka, which baton move plan says once the copies run.");
  }

  /** A survey reads logs for only a few seconds, and the next goes on where it has stopped. */
  private static KafkaSurvey.Outcome examine(KafkaSurvey survey, List<KafkaPartition> partitions) {
    long unread = Long.MAX_VALUE;
    while (true) {
      KafkaSurvey.Outcome outcome = survey.examine(partitions, System.currentTimeMillis()).join();
      if (outcome.unreadLogs() == 0 || outcome.unreadLogs() >= unread) {
        return outcome;
      }
      unread = outcome.unreadLogs();
    }
  }

  private static KafkaView describe(FirstContact contact, Admin admin) throws InterruptedException {
    try {
      return DescribedKafka.by(admin, contact.brokers());
    } catch (ExecutionException e) {
      throw new KafkaException(
          "the brokers do not describe their configs and topics: " + Answers.why(e), e);
    }
  }

  private void addObjections(
      KafkaView view,
      ServerConfigs configs,
      Map<String, Map<String, String>> fitting,
      List<KafkaPartition> partitions) {
    // No id is negative, so these stand for any that Kafka does not use.
    List<Integer> ids =
        Stream.concat(own.map(OwnNode::id).stream(), IntStream.iterate(-2, it -> it - 1).boxed())
            .limit(nodes)
            .toList();
    var objections =
        new Objections(
            view,
            configs,
            own.map(OwnNode::listeners).orElseGet(() -> OwnListeners.of(fitting)),
            new NewCatalog(AdoptedKafka.newBuilder().putAllProperties(properties).build()),
            ids);
    checks.addAll(objections.toCluster());
    checks.add(objections.toTopics(topicsOf(view).map(this::asCopied).toList()));
    checks.add(objections.toReplication(partitions));
  }

  private void addAdvice(
      KafkaView view, ServerConfigs configs, Map<String, Map<String, String>> fitting) {

    if (!configs.isKnown()) {
      unchecked.add("Logins, limits and defaults, which need those configs.");
      return;
    }
    fitting.forEach(
        (name, settings) -> {
          listeners.add(LoginObjections.line(name, "listen", "HOST:PORT"));
          settings.forEach((key, value) -> listeners.add(LoginObjections.line(name, key, value)));
        });
    var taken = new TreeSet<>(view.image().cluster().brokers().keySet());
    taken.addAll(view.image().cluster().controllers().keySet());
    unchecked.add(
        own.isPresent()
            ? "The other nodes' settings. Their ids must not be among " + taken + "."
            : "The nodes' settings, for want of --config. Their ids must not be among %s."
                .formatted(taken));
    view.image().cluster().brokers().keySet().stream()
        .filter(it -> !view.isBaton(it) && !configs.brokers().containsKey(it))
        .forEach(it -> unchecked.add("The configs of broker " + it + ", which did not answer."));
  }

  private void addOutcome(KafkaSurvey.Outcome outcome) {
    // What a silent broker has is missing from every other answer.
    boolean isWhole =
        outcome.checks().stream()
            .noneMatch(it -> it.name().equals("brokers") && it.result() != Result.OK);
    outcome.checks().stream()
        .filter(it -> isWhole || it.result() != Result.OK)
        .forEach(checks::add);
    if (!isWhole) {
      unchecked.add("The transactions, groups and logs of the brokers that gave no answer.");
    }
    unchecked.add(
        "Room on disks, in heaps and in the catalog, which baton move plan asks of running nodes. One replica of all has %s, and the groups' offsets take %s of heap."
            .formatted(sum(outcome.bytes().values()), sum(outcome.commitBytes().values())));
  }

  private static String sum(Collection<Long> bytes) {
    return Sizes.text(bytes.stream().mapToLong(it -> it).sum());
  }

  private void refuse(String name, String cause) {
    checks.add(Objections.check(name, Stream.of(cause), ""));
  }

  private Topic asCopied(TopicImage topic) {
    return Topic.newBuilder()
        .setName(topic.name())
        .setReplicas(Math.min(KafkaView.replicationFactor(topic), nodes))
        .build();
  }

  private static Stream<TopicImage> topicsOf(KafkaView view) {
    return view.image().topics().topicsById().values().stream()
        .filter(it -> !isInternal(it.name()) && !it.partitions().isEmpty());
  }

  private static List<KafkaPartition> partitionsOf(KafkaView view) {
    return topicsOf(view).flatMap(it -> view.partitions(it).stream()).toList();
  }

  /** As it is right after {@code init}. */
  private record NewCatalog(AdoptedKafka adoptedKafka) implements Catalog {
    @Override
    public long realmId() {
      return 0;
    }

    @Override
    public long version() {
      return 0;
    }

    @Override
    public Collection<Topic> topics() {
      return List.of();
    }

    @Override
    public @Nullable Topic topic(String name) {
      return null;
    }

    @Override
    public @Nullable Topic topic(int number) {
      return null;
    }

    @Override
    public Access access() {
      throw new UnsupportedOperationException("no objection rests on the catalog's users");
    }
  }
}
