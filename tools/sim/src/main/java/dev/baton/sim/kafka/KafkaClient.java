package dev.baton.sim.kafka;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires;
import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** One client's connections. It finds leaders and coordinators, and repeats what may be retried. */
final class KafkaClient {
  /** Where a request goes. */
  sealed interface Destination {}

  record Leader(TopicPartition partition) implements Destination {}

  record Coordinator(CoordinatorType type, String key) implements Destination {}

  record Node(int id) implements Destination {}

  /**
   * @param error the worst in the answer, or {@code NETWORK_EXCEPTION} if none came
   * @param repeated whether an earlier copy of the request may have taken effect, or still may
   */
  record Answer(Errors error, @Nullable ApiMessage data, boolean repeated) {
    boolean isOk() {
      return error == Errors.NONE;
    }

    <T> T as(Class<T> type) {
      return type.cast(Objects.requireNonNull(data));
    }
  }

  private static final int PATIENT_TIMEOUT_MS = 5_000;
  private static final int MAX_BACKOFF_MS = 200;
  private static final int MAX_STALL_MS = 8_000;

  private final KafkaClients clients;
  private final Realm realm;
  private final Dice dice;
  private final Library library;
  private final String name;
  private final InetAddress address;
  private final Map<Integer, KafkaConnection> connections = new TreeMap<>();
  private final Map<Destination, Integer> nodes = new HashMap<>();
  private final int hastyTimeoutMs;
  private int correlationId;
  private int nextStallMs;
  private int hangUps;
  private boolean dead;

  KafkaClient(KafkaClients clients, Library library) {
    this.clients = clients;
    this.library = library;
    realm = clients.realm;
    dice = clients.dice;
    int serial = clients.nextSerial();
    name = "client" + serial;
    address = InetAddress.ofLiteral("10.0." + serial / 256 + "." + serial % 256);
    hastyTimeoutMs = dice.chance(0.7) ? dice.spread(50, 3_000) : PATIENT_TIMEOUT_MS;
  }

  /** Closes its connections, and calls nobody back. What it has sent may still arrive. */
  void die() {
    dead = true;
    hangUp();
  }

  /** Also drops the requests that still wait to learn where to go. */
  void hangUp() {
    hangUps++;
    List.copyOf(connections.values()).forEach(KafkaConnection::close);
  }

  /** The next request is given up at once, and arrives after this time. Its close comes later. */
  void delayNextRequest(int ms) {
    nextStallMs = ms;
  }

  /** Holds back what is sent there for so long, and keeps the connection. */
  void stall(Destination to, int ms) {
    Objects.requireNonNull(connections.get(Objects.requireNonNull(nodes.get(to)))).stall(ms);
  }

  /** Repeats a request until it succeeds, or gets an error that is not to be retried. */
  void insist(Destination to, ApiMessage request, Consumer<Answer> done) {
    ask(
        to,
        request,
        answer -> {
          if (isRetriable(answer.error())) {
            backOff(
                () ->
                    insist(
                        to,
                        request,
                        last -> done.accept(new Answer(last.error(), last.data(), true))));
          } else {
            done.accept(answer);
          }
        });
  }

  /** Sends a request once. */
  void ask(Destination to, ApiMessage request, Consumer<Answer> done) {
    if (dead) {
      return;
    }
    int node = to instanceof Node(int id) ? id : nodes.getOrDefault(to, -1);
    if (node < 0) {
      int hangUpsBefore = hangUps;
      locate(
          to,
          () -> {
            if (hangUps == hangUpsBefore) {
              ask(to, request, done);
            }
          });
      return;
    }
    Consumer<Optional<AbstractResponse>> next =
        response -> {
          Errors error = response.map(KafkaClient::worstError).orElse(Errors.NETWORK_EXCEPTION);
          // A stock client asks again from time to time, and when a node throttles it.
          if (error != Errors.NONE
              || response.orElseThrow().throttleTimeMs() > 0
              || dice.chance(0.02)) {
            nodes.remove(to);
          }
          if (!dead) {
            done.accept(
                new Answer(error, response.map(AbstractResponse::data).orElse(null), false));
          }
        };
    KafkaConnection connection = connectionTo(node);
    if (connection == null) {
      realm.timeline().afterMs(1, () -> next.accept(Optional.empty()));
    } else {
      send(connection, node, request, next);
    }
  }

  void backOff(Runnable then) {
    realm.timeline().afterMs(dice.spread(10, MAX_BACKOFF_MS), then);
  }

  Node anyNode() {
    return new Node(dice.pick(realm.machines()).id());
  }

  static boolean isRetriable(Errors error) {
    return error.exception() instanceof RetriableException;
  }

  @Override
  public String toString() {
    return name;
  }

  private void send(
      KafkaConnection via,
      int node,
      ApiMessage request,
      Consumer<Optional<AbstractResponse>> next) {
    boolean mishap = clients.hasMishap();
    int stallMs = mishap && dice.nextBoolean() ? dice.spread(5, MAX_STALL_MS) : nextStallMs;
    nextStallMs = 0;
    if (stallMs > 0) {
      realm.trace().count("client: requests stuck on their way");
      via.stall(stallMs);
      via.send(headerOf(request), request, dice.between(1, 4), next);
      via.stall(mishap && dice.nextBoolean() ? 0 : stallMs);
    } else if (mishap) {
      via.send(headerOf(request), request, dice.spread(1, 20), next);
      if (request instanceof ProduceRequestData write
          && write.transactionalId() != null
          && dice.chance(0.2)) {
        crashSoon(realm.machine(node), write.transactionalId());
      } else if (request instanceof EndTxnRequestData end && dice.chance(0.4)) {
        crashSoon(realm.machine(node), end.transactionalId());
      }
    } else {
      int timeoutMs = clients.isFlaky() ? hastyTimeoutMs : PATIENT_TIMEOUT_MS;
      via.send(headerOf(request), request, timeoutMs, next);
    }
  }

  /**
   * What the node last sends for the transaction's shard is lost with it. So a batch can be stored
   * without its enrolment, and a decision can fail to commit.
   */
  private void crashSoon(Machine port, String transactionalId) {
    long shard = PartitionId.shardOf(transactionalId).packed();
    Wires.Mend loss =
        realm.wires().drop((from, _, it) -> from == port.id() && it.getPartition() == shard);
    clients.pause(
        50,
        () -> {
          loss.mend();
          if (clients.isFlaky()) {
            realm.trace().count("client: ports killed in mid-request");
            port.kill();
            clients.pause(2_000, port::start);
          }
        });
  }

  private @Nullable KafkaConnection connectionTo(int node) {
    Incarnation server =
        realm.serving().stream().filter(it -> it.id() == node).findAny().orElse(null);
    if (server == null) {
      return null;
    }
    KafkaConnection connection = connections.get(node);
    if (connection == null || !connection.isOpen()) {
      connection = new KafkaConnection(realm, server, address);
      connections.put(node, connection);
      if (!library.software.isEmpty()) {
        var greeting =
            new ApiVersionsRequestData()
                .setClientSoftwareName(library.software)
                .setClientSoftwareVersion(library.release);
        connection.send(headerOf(greeting), greeting, PATIENT_TIMEOUT_MS, _ -> {});
      }
    }
    return connection;
  }

  private void locate(Destination to, Runnable then) {
    ask(
        anyNode(),
        lookupOf(to),
        answer -> {
          int node = answer.data() == null ? -1 : nodeIn(answer, to);
          if (node >= 0) {
            nodes.put(to, node);
            then.run();
          } else {
            backOff(then);
          }
        });
  }

  private static ApiMessage lookupOf(Destination to) {
    if (to instanceof Coordinator(CoordinatorType type, String key)) {
      return new FindCoordinatorRequestData().setKeyType(type.id()).setKey(key);
    }
    var topic =
        new MetadataRequestData.MetadataRequestTopic().setName(((Leader) to).partition().topic());
    return new MetadataRequestData().setAllowAutoTopicCreation(false).setTopics(List.of(topic));
  }

  private static int nodeIn(Answer answer, Destination to) {
    if (to instanceof Leader(TopicPartition partition)) {
      return answer.as(MetadataResponseData.class).topics().stream()
          .flatMap(topic -> topic.partitions().stream())
          .filter(it -> it.partitionIndex() == partition.partition())
          .mapToInt(it -> it.leaderId())
          .findAny()
          .orElse(-1);
    }
    return answer.isOk() ? answer.as(FindCoordinatorResponseData.class).nodeId() : -1;
  }

  private RequestHeader headerOf(ApiMessage request) {
    ApiKeys api = ApiKeys.forId(request.apiKey());
    return new RequestHeader(api, library.version(api), name, correlationId++);
  }

  private static Errors worstError(AbstractResponse response) {
    return response.errorCounts().keySet().stream()
        .filter(it -> it != Errors.NONE && it != Errors.OPERATION_NOT_ATTEMPTED)
        .min(Comparator.comparing(KafkaClient::isRetriable).thenComparingInt(Errors::code))
        .orElse(Errors.NONE);
  }
}
