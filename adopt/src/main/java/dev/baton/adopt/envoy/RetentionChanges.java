package dev.baton.adopt.envoy;

import static dev.baton.adopt.link.KafkaView.DELETING_CONFIGS;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.Polled;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.admin.ForeignSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Changes a topic's retention on both sides for a client of Baton's. The envoy would not follow
 * Kafka in lowering it once the topic is cut: see {@link KeptRetention}.
 */
public record RetentionChanges(Broker broker, Adopter adopter, KafkaCluster kafka, Executor loop) {
  private static final long PATIENCE_MS = 5_000;
  private static final byte TOPIC = ConfigResource.Type.TOPIC.id();

  /** Any thread may call it. {@code onKafka} relays the request, and gives Kafka's answer. */
  public CompletableFuture<ApiMessage> onBothSides(
      ApiMessage request, Supplier<CompletableFuture<ApiMessage>> onKafka, Sender sender) {
    // Kafka's answer may be late, and a topic of the same name may have been made by then.
    return CompletableFuture.supplyAsync(() -> TopicDeletions.lastTopicNumber(broker), loop)
        .thenCompose(
            last ->
                onKafka
                    .get()
                    .thenComposeAsync(
                        answer ->
                            follow(accepted(request, answer), last, sender).thenApply(_ -> answer),
                        loop));
  }

  /** By topic, the changes of retention that Kafka has made. */
  static Map<String, List<AlterableConfig>> accepted(ApiMessage request, ApiMessage answer) {
    var asked = new HashMap<String, List<AlterableConfig>>();
    var done = new ArrayList<String>();
    if (request instanceof IncrementalAlterConfigsRequestData some && !some.validateOnly()) {
      some.resources().stream()
          .filter(it -> it.resourceType() == TOPIC)
          .forEach(it -> asked.put(it.resourceName(), List.copyOf(it.configs())));
      ((IncrementalAlterConfigsResponseData) answer)
          .responses().stream()
              .filter(it -> it.resourceType() == TOPIC && it.errorCode() == Errors.NONE.code())
              .forEach(it -> done.add(it.resourceName()));
    } else if (request instanceof AlterConfigsRequestData all && !all.validateOnly()) {
      all.resources().stream()
          .filter(it -> it.resourceType() == TOPIC)
          .forEach(it -> asked.put(it.resourceName(), replacing(it.configs())));
      ((AlterConfigsResponseData) answer)
          .responses().stream()
              .filter(it -> it.resourceType() == TOPIC && it.errorCode() == Errors.NONE.code())
              .forEach(it -> done.add(it.resourceName()));
    }
    asked.keySet().retainAll(done);
    asked.replaceAll(
        (_, ops) -> ops.stream().filter(it -> DELETING_CONFIGS.contains(it.name())).toList());
    asked.values().removeIf(List::isEmpty);
    return asked;
  }

  private static List<AlterableConfig> replacing(
      AlterConfigsRequestData.AlterableConfigCollection given) {
    var ops = new ArrayList<AlterableConfig>();
    for (String name : DELETING_CONFIGS) {
      var config = given.find(name);
      var op = new AlterableConfig().setName(name);
      ops.add(
          config == null || config.value() == null
              ? op.setConfigOperation(OpType.DELETE.id())
              : op.setConfigOperation(OpType.SET.id()).setValue(config.value()));
    }
    return ops;
  }

  /** The values come from the request alone, as a view may still have an earlier, lower one. */
  static Map<String, String> valuesAfter(List<AlterableConfig> ops, KeptRetention present) {
    var set = new HashMap<String, String>();
    for (AlterableConfig op : ops) {
      OpType type = OpType.forId(op.configOperation());
      if (type == OpType.SET) {
        set.put(op.name(), op.value());
      } else if (type != OpType.DELETE) {
        var items = new LinkedHashSet<>(itemsOf(present.inForce(op.name())));
        itemsOf(op.value()).forEach(type == OpType.APPEND ? items::add : items::remove);
        set.put(op.name(), String.join(",", items));
      }
    }
    return set;
  }

  private static List<String> itemsOf(String list) {
    return list.isBlank() ? List.of() : List.of(list.strip().split("\\s*,\\s*"));
  }

  private CompletableFuture<?> follow(
      Map<String, List<AlterableConfig>> changes, int lastNumber, Sender sender) {
    long deadlineMs = broker.scheduler().nowMs() + PATIENCE_MS;
    var parts = new ArrayList<CompletableFuture<?>>();
    changes.forEach(
        (name, ops) -> {
          Topic topic = broker.catalog().topic(name);
          if (topic != null
              && topic.getNumber() <= lastNumber
              && FrontSteps.mayBeCut(topic, broker::route)) {
            parts.add(follow(topic, ops, deadlineMs, sender));
          }
        });
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new));
  }

  private CompletableFuture<?> follow(
      Topic topic, List<AlterableConfig> ops, long deadlineMs, Sender sender) {
    var present = new KeptRetention(topic.getConfigsMap(), broker.catalog().realmConfigs());
    Map<String, String> set = checked(topic, valuesAfter(ops, present));
    List<String> unset =
        ops.stream()
            .filter(it -> it.configOperation() == OpType.DELETE.id())
            .map(AlterableConfig::name)
            .toList();
    var done = new CompletableFuture<Reply>();
    Consumer<Reply> conclude =
        Replies.then(
            done::complete,
            it ->
                done.completeExceptionally(
                    new KafkaException(
                        "Kafka has changed a retention, and Baton may not have: "
                            + it.getReason())));
    awaitShown(
        topic,
        set,
        unset,
        deadlineMs,
        () -> {
          // The offset goes first, so that no earlier poll raises the retention again.
          long past = Polled.offsetOnceCopied(broker.catalog().adoptedKafka().getMetadataOffset());
          adopter.change(
              AdoptionChange.newBuilder().setRaiseMetadataOffset(past).build(),
              Replies.then(
                  _ -> adopter.topics().onBehalfOf(sender).configure(topic, set, unset, conclude),
                  conclude));
        });
    return done;
  }

  private Map<String, String> checked(Topic topic, Map<String, String> given) {
    int nodes = broker.topics().nodesForNewTopics();
    return ForeignSettings.ofTopic(broker.catalog(), topic.getReplicas(), nodes, given).accepted();
  }

  /** A broker that has yet to hear of the change would raise the retention again. */
  private void awaitShown(
      Topic topic, Map<String, String> set, List<String> unset, long deadlineMs, Runnable then) {
    Map<String, String> shown = checked(topic, kafka.view().configs(topic.getName()));
    if ((set.entrySet().stream()
                .allMatch(it -> Objects.equals(shown.get(it.getKey()), it.getValue()))
            && unset.stream().noneMatch(shown::containsKey))
        || broker.scheduler().nowMs() >= deadlineMs) {
      then.run();
    } else {
      var _ =
          kafka
              .freshView()
              .whenComplete(
                  (_, _) -> loop.execute(() -> awaitShown(topic, set, unset, deadlineMs, then)));
    }
  }
}
