package dev.baton.adopt.link;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.utils.Time;

/**
 * Where Kafka's controllers may be: at the operator's addresses, and at those that a controller has
 * last described. Voters are replaced, and before Kafka 3.9 a refusal names the leader by its id
 * alone. It belongs to the thread of the {@link MetadataFeed}.
 */
final class Controllers {
  private static final long INTERVAL_MS = 1_000;

  private final List<Node> configured;
  private final KafkaLink link;
  private volatile List<Node> described = List.of();
  private long askAtMs = Long.MIN_VALUE;
  private int turn;

  Controllers(List<Node> configured, KafkaLink link) {
    this.configured = configured;
    this.link = link;
  }

  /** Gives each address in turn. */
  Node next() {
    List<Node> all = Stream.concat(configured.stream(), described.stream()).toList();
    return all.get(Math.floorMod(turn++, all.size()));
  }

  Optional<Node> withId(int id) {
    return described.stream().filter(it -> it.id() == id).findFirst();
  }

  /** Any controller describes them all, by the listener at which it is asked. It does not block. */
  void learnFrom(Node controller) {
    long nowMs = Time.SYSTEM.hiResClockMs();
    if (nowMs >= askAtMs) {
      askAtMs = nowMs + INTERVAL_MS;
      var request = new DescribeClusterRequestData().setEndpointType(EndpointType.CONTROLLER.id());
      var _ =
          link.send(controller, new DescribeClusterRequest.Builder(request))
              .thenAccept(answer -> take((DescribeClusterResponseData) answer.data()));
    }
  }

  private void take(DescribeClusterResponseData answer) {
    if (answer.errorCode() == Errors.NONE.code() && !answer.brokers().isEmpty()) {
      described =
          answer.brokers().stream()
              .map(it -> new Node(it.brokerId(), it.host(), it.port()))
              .toList();
    }
  }
}
