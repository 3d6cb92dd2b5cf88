import ch.qos.logback.classic.LoggerContext;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.slf4j.LoggerFactory;

/**
 * The steps of scripts/measure that need an admin client. Arguments: BOOTSTRAP VERB [ARGUMENT...]
 */
static final Duration LOOK_EVERY = Duration.ofMillis(50);

Admin admin;

void main(String[] arguments) throws Exception {
  ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
  admin = Admin.create(Map.of("bootstrap.servers", arguments[0]));
  switch (arguments[1]) {
    case "delete-topics" -> admin.deleteTopics(admin.listTopics().names().get()).all().get();
    case "cordon" -> cordon(ids(arguments[2]), "*");
    case "reassign" -> reassign(ids(arguments[2]), Integer.parseInt(arguments[3]));
    case "await-short" -> await(() -> !isWhole());
    case "await-whole" -> await(this::isWhole);
    default -> throw new IllegalArgumentException("unknown verb " + arguments[1]);
  }
  admin.close(Duration.ZERO);
}

List<Integer> ids(String list) {
  return Stream.of(list.split(",")).map(Integer::valueOf).toList();
}

void cordon(List<Integer> brokers, String folders) throws Exception {
  var change =
      new AlterConfigOp(new ConfigEntry("cordoned.log.dirs", folders), AlterConfigOp.OpType.SET);
  for (int id : brokers) {
    var broker = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(id));
    admin.incrementalAlterConfigs(Map.of(broker, List.of(change))).all().get();
  }
  Thread.sleep(
      Duration.ofSeconds(3)); // The controller hears of it in the brokers' next heartbeats.
}

/** Moves every partition, internal ones too. Each batch starts when the last has ended. */
void reassign(List<Integer> brokers, int batchSize) throws Exception {
  cordon(brokers, "");
  var partitions = partitions();
  if (partitions.values().stream()
      .flatMap(each -> each.replicas().stream())
      .map(Node::id)
      .anyMatch(brokers::contains)) {
    throw new IllegalStateException("some replicas are on " + brokers + " already");
  }
  long beganNanos = System.nanoTime();
  int first = 0;
  for (var names : partitions.keySet().stream().gather(Gatherers.windowFixed(batchSize)).toList()) {
    Map<TopicPartition, Optional<NewPartitionReassignment>> batch = new HashMap<>();
    for (TopicPartition name : names) {
      List<Integer> replicas = new ArrayList<>(brokers);
      Collections.rotate(replicas, first++);
      int count = partitions.get(name).replicas().size();
      batch.put(name, Optional.of(new NewPartitionReassignment(replicas.subList(0, count))));
    }
    admin.alterPartitionReassignments(batch).all().get();
    await(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
  }
  IO.println(
      "Reassigned %d partitions, %d at a time, in %.1f s"
          .formatted(partitions.size(), batchSize, (System.nanoTime() - beganNanos) / 1e9));
}

boolean isWhole() throws Exception {
  return partitions().values().stream()
      .allMatch(each -> each.isr().size() == each.replicas().size());
}

Map<TopicPartition, TopicPartitionInfo> partitions() throws Exception {
  var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
  Map<TopicPartition, TopicPartitionInfo> all = new HashMap<>();
  for (var topic : admin.describeTopics(names).allTopicNames().get().values()) {
    topic
        .partitions()
        .forEach(each -> all.put(new TopicPartition(topic.name(), each.partition()), each));
  }
  return all;
}

void await(Callable<Boolean> condition) throws Exception {
  while (!condition.call()) {
    Thread.sleep(LOOK_EVERY);
  }
}
