package dev.baton.kafka.metadata;

import dev.baton.core.model.Gather;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;

/**
 * Creates the missing topics that a Metadata request names, if both the realm and the client allow
 * it. Otherwise it logs why not, as the client will only report a timeout.
 */
public final class AutomaticTopics {
  /** For one client loop. Further topics stay missing until their clients ask again. */
  private static final int MAX_CREATIONS = 100;

  /** Each try places partitions on the protocol loop, and clients ask again without pause. */
  private static final long REST_AFTER_FAILURE_MS = 1_000;

  private static final MissingTopicLog LOG = new MissingTopicLog();

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Map<String, List<Runnable>> creations = new HashMap<>();
  private final Set<String> resting = new HashSet<>();

  AutomaticTopics(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  /** Whether the request names a topic that does not exist, and could. */
  public static boolean isMissing(MetadataCache metadataCache, MetadataRequestTopic asked) {
    return !MetadataApi.isById(asked)
        && metadataCache.topic(asked.name()) == null
        && Topic.isValid(asked.name());
  }

  /** The catalog must be confirmed, and the client must have the right to create these topics. */
  void createMissing(
      Exchange exchange,
      MetadataRequestData request,
      List<MetadataRequestTopic> named,
      Runnable atOnce,
      Runnable afterCreations) {
    var gather = new Gather();
    boolean waits = false;
    for (MetadataRequestTopic asked : named) {
      String name = asked.name();
      if (!isMissing(metadataCache, asked)) {
        continue;
      }
      if (Topic.isInternal(name) || name.equals(Topic.CLUSTER_METADATA_TOPIC_NAME)) {
        LOG.note(name, exchange.client(), "Baton has none of Kafka's internal topics");
      } else if (!request.allowAutoTopicCreation()) {
        LOG.note(name, exchange.client(), "the client does not ask for it to be created");
      } else if (!metadataCache.createsTopics()) {
        LOG.note(name, exchange.client(), RealmSettings.AUTO_CREATE_TOPICS + " is false");
      } else if (creations.containsKey(name) || mayStart(name)) {
        var part = gather.<String>part(_ -> {});
        create(exchange, name, () -> part.accept(name));
        waits = true;
      }
    }
    gather.then(waits ? afterCreations : atOnce);
  }

  private boolean mayStart(String name) {
    return !resting.contains(name) && creations.size() + resting.size() < MAX_CREATIONS;
  }

  private void create(Exchange exchange, String name, Runnable done) {
    List<Runnable> waiting = creations.computeIfAbsent(name, _ -> new ArrayList<>());
    waiting.add(done);
    if (waiting.size() > 1) {
      return;
    }
    Map<String, String> realm = mirror.catalog().realmConfigs();
    int partitions = RealmSettings.partitions(realm);
    int replicas = RealmSettings.replicationFactor(realm);
    mirror.<Reply>ask(
        // A request that has lain at a paused node must not bring back a topic deleted since.
        (core, answer) ->
            core.topics()
                .onBehalfOf(() -> exchange.isWaiting())
                .create(name, partitions, replicas, Map.of(), answer),
        reply -> {
          creations.remove(name);
          if (Replies.isOk(reply)) {
            LOG.created(name, exchange.client());
          } else if (metadataCache.topic(name) == null) {
            resting.add(name);
            mirror.scheduler().after(REST_AFTER_FAILURE_MS, () -> resting.remove(name));
            LOG.note(
                name,
                exchange.client(),
                "it was not created: " + reply.getStatus() + " " + reply.getReason());
          }
          waiting.forEach(Runnable::run);
        });
  }
}
