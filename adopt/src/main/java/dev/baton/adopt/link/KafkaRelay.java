package dev.baton.adopt.link;

import dev.baton.core.api.Sender;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** Passes clients' requests to any of Kafka's own brokers. */
public final class KafkaRelay {
  /** An admin client's default. */
  private static final int CHANGE_TIMEOUT_MS = 30_000;

  private final KafkaCluster cluster;
  private final LookUps lookUps;

  /** What a broker forwards to its controller may take long, and must not hold up Metadata. */
  private final KafkaLink changes;

  public KafkaRelay(KafkaCluster cluster) {
    this.cluster = cluster;
    lookUps = new LookUps(cluster.newLink("relay")::send);
    changes = cluster.newLink("relay-changes", CHANGE_TIMEOUT_MS);
  }

  /** Whether none of Kafka's brokers answers. Any thread may ask. */
  public boolean isSilent() {
    return !lookUps.anyAnswers(cluster.view().liveBrokers());
  }

  /** The live brokers that have not answered this node. Asking keeps it fresh. */
  public List<Integer> silentBrokers() {
    return lookUps.silentAmong(cluster.view().liveBrokers());
  }

  /**
   * Any thread may call it. The client's version is used, or the latest that an older Kafka has.
   * Kafka makes a change however late it comes. So one leaves only while its sender waits, and for
   * a broker that has just answered.
   */
  public CompletableFuture<ApiMessage> send(ApiMessage request, short version, Sender sender) {
    List<Node> live = cluster.view().liveBrokers();
    ApiKeys key = ApiKeys.forId(request.apiKey());
    var builder = builderOf(request, version, sender);
    return (key.forwardable
            ? lookUps
                .findRunning(takersOfChanges(cluster.view()))
                .thenCompose(it -> changes.send(it, builder))
            : lookUps.ask(live, builder))
        .thenApply(AbstractResponse::data);
  }

  /** With ZooKeeper only the controller takes them. A KRaft broker names any broker as that. */
  private static List<Node> takersOfChanges(KafkaView view) {
    return view.polled()
        .map(Polled::controller)
        .filter(it -> !it.isEmpty())
        .map(List::of)
        .orElseGet(view::liveBrokers);
  }

  /** A link builds the request only as it writes it, however long it has waited for that. */
  static AbstractRequest.Builder<?> builderOf(ApiMessage request, short version, Sender sender) {
    ApiKeys key = ApiKeys.forId(request.apiKey());
    Message copy = request.duplicate();
    return new AbstractRequest.Builder<AbstractRequest>(key, key.oldestVersion(), version) {
      @Override
      public AbstractRequest build(short agreed) {
        if (key.forwardable && !sender.isWaiting()) {
          throw new KafkaException(Sender.GAVE_UP);
        }
        return AbstractRequest.parseRequest(
                key, agreed, MessageUtil.toByteBufferAccessor(copy, agreed))
            .request;
      }
    };
  }
}
