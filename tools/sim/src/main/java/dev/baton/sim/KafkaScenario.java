package dev.baton.sim;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Reply;
import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.check.transaction.TransactionChecks;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.kafka.CommittedReader;
import dev.baton.sim.kafka.GroupMember;
import dev.baton.sim.kafka.KafkaClients;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalWorkload;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/** A scenario's verbs for topics that Kafka clients use, through the nodes' Kafka ports. */
final class KafkaScenario {
  private static final long SETTLING_LIMIT_MS =
      TransactionalWorkload.MAX_TIMEOUT_MS + Scenario.STEP_LIMIT_MS;

  private final Scenario scenario;
  private final Realm realm;
  private final KafkaClients clients;
  private final TransactionChecks checks;

  /** The realm must have been told to {@link Realm#speakKafka} before its boot. */
  KafkaScenario(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    realm = scenario.realm();
    // They know only the simulator's own payloads.
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    clients = new KafkaClients(realm, dice, scenario.checks().clocks);
    checks = clients.checks();
  }

  KafkaClients clients() {
    return clients;
  }

  /** Gives its first partition. */
  PartitionId createTopic(String name, int partitions, Map<String, String> configs) {
    PartitionId first = scenario.createTopic(name, partitions);
    if (!configs.isEmpty()) {
      var admin = new TopicAdmin(scenario.clients());
      scenario.<Reply>insist(
          "configure a topic",
          (via, next) -> admin.configure(via, first.topic(), configs, next),
          Replies::isOk);
    }
    for (int index = 0; index < partitions; index++) {
      clients.add(new PartitionId(first.topic(), index), name, configs);
    }
    return first;
  }

  /** Runs until a client's call has ended, and gives its result. */
  <T> T await(String goal, Consumer<Consumer<T>> call) {
    var results = new ArrayList<T>();
    call.accept(results::add);
    if (!realm.timeline().runUntil(() -> !results.isEmpty(), SETTLING_LIMIT_MS)) {
      throw new Violation("Progress (" + goal + ")", "not after " + SETTLING_LIMIT_MS + " ms");
    }
    return results.getFirst();
  }

  /** Waits until no transaction holds an offset of the group, and gives the group's offset. */
  long stableOffset(String group, TopicPartition input) {
    var consumer = new GroupMember(clients, group);
    long offset =
        this.<Long>await(
            "no offset stays pending", done -> consumer.fetchOffset(input, true, done::accept));
    consumer.die();
    return offset;
  }

  /**
   * Once faults have ended, every transaction ends, and what has committed can be read anywhere.
   */
  void demandThatAllSettles() {
    realm.demand("no transaction stays open", SETTLING_LIMIT_MS, checks::firstOpen);
    realm.demand("committed messages are delivered", SETTLING_LIMIT_MS, checks::firstUndelivered);
    for (PartitionId id : scenario.clients().partitions()) {
      var partition = new TopicPartition(scenario.clients().topicName(id), id.index());
      Routes.nodes(scenario.route(id).getLeg()).forEach(node -> readAll(partition, node));
    }
  }

  /** Once all has settled, compaction leaves each key one record. */
  void demandOneRecordForEachKey(PartitionId id) {
    var partition = new TopicPartition(scenario.clients().topicName(id), id.index());
    realm.demand(
        "each key has one record",
        RandomCompaction.CLEANING_LIMIT_MS,
        () -> {
          scenario.runFor(500);
          var keys = new HashSet<String>();
          return readAll(partition, scenario.route(id).getLeader()).stream()
              .filter(it -> !keys.add(it.key()))
              .findFirst()
              .orElse(null);
        });
  }

  /** As kafkajs, which every node serves instead of sending it on to the leader. */
  List<SentRecord> readAll(TopicPartition partition, int node) {
    long beganMs = realm.timeline().nowMs();
    // A scheduled message whose write got no answer may still be delivered during the read.
    List<SentRecord> got = readUpTo(() -> checks.end(partition), partition, node);
    checks.readAll(partition, got, realm.timeline().nowMs() - beganMs);
    return got;
  }

  List<SentRecord> readUpTo(LongSupplier end, TopicPartition partition, int node) {
    var reader = new CommittedReader(clients, Library.KAFKAJS, partition);
    long deadlineMs = realm.timeline().nowMs() + SETTLING_LIMIT_MS;
    while (reader.position() < end.getAsLong()) {
      if (realm.timeline().nowMs() > deadlineMs) {
        throw new Violation(
            "Progress (read back)",
            "n%d stops at %d of %s".formatted(node, reader.position(), partition));
      }
      // Only a member says that an offset is out of range, and this one may have lost its seat.
      if (isMember(node, partition)) {
        reader.readFrom(node);
      }
      this.<Boolean>await("a fetch ends", done -> reader.fetch(() -> done.accept(true)));
    }
    reader.close();
    return reader.records();
  }

  private boolean isMember(int node, TopicPartition partition) {
    return scenario.clients().partitions().stream()
        .filter(id -> id.index() == partition.partition())
        .filter(id -> scenario.clients().topicName(id).equals(partition.topic()))
        .anyMatch(id -> Routes.nodes(scenario.route(id).getLeg()).contains(node));
  }
}
