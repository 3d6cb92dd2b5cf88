package dev.baton.adopt.link;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.common.errors.BrokerNotAvailableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/** Passes clients' requests to any of Kafka's own brokers, in their own versions. */
public final class KafkaRelay {
  private final KafkaCluster cluster;
  private final KafkaLink link;

  public KafkaRelay(KafkaCluster cluster) {
    this.cluster = cluster;
    link = cluster.newLink("relay");
  }

  /** Any thread may call it. */
  public CompletableFuture<ApiMessage> send(ApiMessage request, short version) {
    KafkaView view = cluster.view();
    List<KafkaView.Broker> live =
        view.image().cluster().brokers().keySet().stream()
            .map(view::broker)
            .filter(Objects::nonNull)
            .filter(broker -> !broker.isBaton() && !broker.fenced())
            .toList();
    if (live.isEmpty()) {
      return CompletableFuture.failedFuture(
          new BrokerNotAvailableException("no broker of Kafka is known to be up"));
    }
    ApiKeys key = ApiKeys.forId(request.apiKey());
    AbstractRequest copy =
        AbstractRequest.parseRequest(
                key, version, MessageUtil.toByteBufferAccessor(request, version))
            .request;
    var asItIs =
        new AbstractRequest.Builder<AbstractRequest>(key, version) {
          @Override
          public AbstractRequest build(short agreed) {
            return copy;
          }
        };
    KafkaView.Broker any = live.get(ThreadLocalRandom.current().nextInt(live.size()));
    return link.send(any.node(), asItIs).thenApply(AbstractResponse::data);
  }
}
