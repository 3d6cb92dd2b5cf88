package dev.baton.adopt.link;

import dev.baton.core.model.AdoptedProperties;
import dev.baton.core.model.Adoptions;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * Connections to Kafka's nodes, one to each, on a thread of their own. Any thread may send. A node
 * answers in order, so a long poll needs a link to itself. Nothing is sent twice.
 */
public final class KafkaLink implements AutoCloseable {
  /** For a connection, and then again for the answer. */
  static final int TIMEOUT_MS = 5_000;

  private static final int MAX_UNANSWERED = 10_000;
  private static final int MAX_IN_FLIGHT_TO_A_NODE = 100;
  private static final long MIN_BACKOFF_MS = 20;
  private static final long MAX_BACKOFF_MS = 500;
  private static final long IDLE_POLL_MS = 1_000;
  private static final long MAX_IDLE_CONNECTION_MS = 300_000;
  private static final Logger LOG = LoggerFactory.getLogger(KafkaLink.class);

  /**
   * Kafka's client would log each failed connection, twice a second. Senders hear of them anyway.
   */
  private static final LogContext QUIET =
      new LogContext() {
        @Override
        public Logger logger(Class<?> owner) {
          return NOPLogger.NOP_LOGGER;
        }
      };

  private record Call(
      Node node,
      AbstractRequest.Builder<?> request,
      long deadlineMs,
      CompletableFuture<AbstractResponse> answer) {}

  private final Metrics metrics = new Metrics();
  private final AnswerLimit answers = new AnswerLimit();
  private final NetworkClient client;
  private final int timeoutMs;
  private final Queue<Call> arrived = new ConcurrentLinkedQueue<>();
  private final Set<Call> unanswered = ConcurrentHashMap.newKeySet();
  private final Map<Node, Queue<Call>> unsent = new LinkedHashMap<>();
  private final Map<Map.Entry<Node, Integer>, Node> aliases = new ConcurrentHashMap<>();
  private final AtomicInteger lastAlias = new AtomicInteger();
  private volatile boolean closed;

  public KafkaLink(String name, Map<String, Object> properties) {
    this(name, properties, TIMEOUT_MS);
  }

  public KafkaLink(String name, Map<String, Object> properties, int timeoutMs) {
    this.timeoutMs = timeoutMs;
    boolean isAsClient =
        properties.get(AdoptedProperties.AS) instanceof String way
            && AdoptedProperties.isAsClient(Map.of(AdoptedProperties.AS, way));
    var context = new LogContext("[" + name + "] ");
    var channels =
        ClientUtils.createChannelBuilder(new AdminClientConfig(properties), Time.SYSTEM, context);
    client =
        new NetworkClient(
            new Selector(
                NetworkReceive.UNLIMITED,
                MAX_IDLE_CONNECTION_MS,
                metrics,
                Time.SYSTEM,
                name,
                Map.of(),
                /* metricsPerConnection= */ false,
                /* recordTimePerConnection= */ false,
                channels,
                answers,
                context),
            new ManualMetadataUpdater(),
            (isAsClient ? Adoptions.CLIENT_ID : "baton-") + name,
            MAX_IN_FLIGHT_TO_A_NODE,
            MIN_BACKOFF_MS,
            MAX_BACKOFF_MS,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            timeoutMs,
            timeoutMs,
            timeoutMs,
            Time.SYSTEM,
            /* discoverBrokerVersions= */ true,
            new ApiVersions(),
            QUIET,
            MetadataRecoveryStrategy.NONE,
            BootstrapConfiguration.DISABLED,
            false);
    Thread.ofPlatform().name("kafka-" + name).daemon().start(this::run);
  }

  /**
   * The answer comes on the link's thread. It fails with a {@code KafkaException} if there is none,
   * and the request may then still take effect.
   */
  public CompletableFuture<AbstractResponse> send(Node node, AbstractRequest.Builder<?> request) {
    if (unanswered.size() >= MAX_UNANSWERED) {
      return CompletableFuture.failedFuture(
          new TimeoutException(MAX_UNANSWERED + " requests are already waiting for Kafka"));
    }
    var answer = new CompletableFuture<AbstractResponse>();
    var call = new Call(node, request, Time.SYSTEM.hiResClockMs() + timeoutMs, answer);
    unanswered.add(call);
    var _ = answer.whenComplete((_, _) -> unanswered.remove(call));
    if (closed) {
      answer.completeExceptionally(linkClosed());
    } else {
      arrived.add(call);
      client.wakeup();
    }
    return answer;
  }

  /**
   * The same on one of several connections to the node, since it serves each one's requests in
   * turn. Kafka's client tells connections apart by their ids, so a link must use only one of these
   * two methods.
   */
  public CompletableFuture<AbstractResponse> send(
      Node node, int connection, AbstractRequest.Builder<?> request) {
    return send(
        aliases.computeIfAbsent(
            Map.entry(node, connection),
            _ -> new Node(lastAlias.incrementAndGet(), node.host(), node.port())),
        request);
  }

  @Override
  public void close() {
    closed = true;
    client.wakeup();
  }

  private void run() {
    while (!closed) {
      try {
        for (Call call = arrived.poll(); call != null; call = arrived.poll()) {
          unsent.computeIfAbsent(call.node(), _ -> new ArrayDeque<>()).add(call);
        }
        unsent.forEach(this::sendWhenReady);
        unsent.values().removeIf(Queue::isEmpty);
        client.poll(unsent.isEmpty() ? IDLE_POLL_MS : MIN_BACKOFF_MS, Time.SYSTEM.milliseconds());
      } catch (RuntimeException e) {
        LOG.warn("Kafka sent an answer that cannot be read", e);
        unanswered.forEach(call -> call.answer().completeExceptionally(e));
      }
    }
    unanswered.forEach(call -> call.answer().completeExceptionally(linkClosed()));
    client.close();
    metrics.close();
  }

  private void sendWhenReady(Node node, Queue<Call> calls) {
    long nowMs = Time.SYSTEM.milliseconds();
    while (!calls.isEmpty()) {
      Call call = calls.element();
      if (client.ready(node, nowMs)) {
        transmit(call, nowMs);
      } else if (client.connectionFailed(node) || Time.SYSTEM.hiResClockMs() > call.deadlineMs()) {
        RuntimeException refusal = client.authenticationException(node);
        call.answer().completeExceptionally(refusal != null ? refusal : noAnswer(node));
      } else {
        return;
      }
      calls.remove();
    }
  }

  /** A client's request that Kafka's classes refuse to build must fail alone. */
  private void transmit(Call call, long nowMs) {
    try {
      client.send(
          client.newClientRequest(
              call.node().idString(),
              call.request(),
              nowMs,
              true,
              timeoutMs,
              it -> finish(call, it)),
          nowMs);
    } catch (RuntimeException e) {
      call.answer().completeExceptionally(e);
    }
  }

  private void finish(Call call, ClientResponse response) {
    if (response.hasResponse()) {
      call.answer().complete(response.responseBody());
    } else if (response.versionMismatch() != null) {
      call.answer().completeExceptionally(response.versionMismatch());
    } else {
      call.answer()
          .completeExceptionally(answers.takeRefusal().orElseGet(() -> noAnswer(call.node())));
    }
  }

  private static RuntimeException noAnswer(Node node) {
    return new DisconnectException("Kafka does not answer at " + node.host() + ":" + node.port());
  }

  private static RuntimeException linkClosed() {
    return new DisconnectException("the link to Kafka is closed");
  }
}
