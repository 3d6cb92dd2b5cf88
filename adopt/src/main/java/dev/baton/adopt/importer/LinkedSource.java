package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.Fetches;
import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.api.RealmView;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListTransactionsRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Kafka's brokers in their protocol. Answers are checked and copied on the links' threads. */
final class LinkedSource implements KafkaSource {
  private static final int MAX_ANSWER_BYTES = 4 << 20;
  private static final long RECONNECT_MS = 50;
  private static final Logger LOG = LoggerFactory.getLogger(LinkedSource.class);

  private final RealmView realm;
  private final KafkaCluster cluster;
  private final Executor loop;

  // A connection answers in order, so a cut must not share one with long polls or with history.
  private final KafkaLink consumer;
  private final KafkaLink follower;
  private final KafkaLink questions;

  private final SharedRequests<OffsetQuestion, Optional<Long>> offsets;
  private final SharedRequests<Wanted, Fetched> tails;
  private final Map<TopicPartition, String> complaints = new ConcurrentHashMap<>();

  LinkedSource(RealmView realm, KafkaCluster cluster, Executor loop) {
    this.realm = realm;
    this.cluster = cluster;
    this.loop = loop;
    consumer = cluster.newLink("consumer");
    follower = cluster.newLink("follower");
    questions = cluster.newLink("cut");
    offsets =
        new SharedRequests<>(realm.scheduler(), it -> it.partition().name(), this::listOffsets);
    tails =
        new SharedRequests<>(
            realm.scheduler(),
            it -> it.partition().name(),
            (broker, wanted, done) -> sendFetch(broker, Role.LOCAL_COPY, wanted, 0, done));
  }

  @Override
  public @Nullable KafkaPartition partition(PartitionId id) {
    Topic topic = realm.catalog().topic(id.topic());
    return topic == null
        ? null
        : cluster.view().partition(TopicIds.of(realm.catalog(), topic), id.index());
  }

  @Override
  public long metadataAgeMs() {
    return cluster.viewAgeMs();
  }

  @Override
  public Optional<String> complaint(KafkaPartition partition) {
    return Optional.ofNullable(complaints.get(partition.name()));
  }

  /** An operator can unregister a node in Kafka, which does not make it one of Kafka's brokers. */
  @Override
  public boolean isBaton(int broker) {
    KafkaView.Broker registered = cluster.view().broker(broker);
    return registered == null ? realm.node(broker) != null : registered.isBaton();
  }

  @Override
  public OptionalLong liveEpoch(int broker) {
    KafkaView.Broker it = cluster.view().broker(broker);
    return it == null || it.fenced() ? OptionalLong.empty() : OptionalLong.of(it.epoch());
  }

  @Override
  public boolean allowsUncleanElection(KafkaPartition partition) {
    return cluster.view().allowsUncleanElection(partition.topic());
  }

  @Override
  public int minInSync(KafkaPartition partition) {
    return cluster.view().minInSync(partition.topic());
  }

  @Override
  public void fetch(
      int broker, Role role, List<Wanted> wanted, int maxWaitMs, Consumer<List<Fetched>> done) {
    if (role == Role.LOCAL_COPY && wanted.size() == 1) {
      tails.ask(broker, wanted.getFirst(), got -> done.accept(List.of(got)));
    } else {
      sendFetch(broker, role, wanted, maxWaitMs, done);
    }
  }

  private void sendFetch(
      int broker, Role role, List<Wanted> wanted, int maxWaitMs, Consumer<List<Fetched>> done) {
    var request =
        new FetchRequestData().setMaxWaitMs(maxWaitMs).setMinBytes(1).setMaxBytes(MAX_ANSWER_BYTES);
    int node =
        role == Role.FIRST_REPLICA
            ? wanted.getFirst().partition().replicas().getFirst()
            : realm.self().getId();
    KafkaLink link =
        switch (role) {
          case CONSUMER -> consumer;
          case FOLLOWER, FIRST_REPLICA -> {
            request.replicaState().setReplicaId(node).setReplicaEpoch(liveEpoch(node).orElse(-1));
            yield follower;
          }
          case LOCAL_COPY -> {
            request.replicaState().setReplicaId(FetchRequest.FUTURE_LOCAL_REPLICA_ID);
            yield questions;
          }
        };
    for (Wanted it : wanted) {
      Fetches.add(request, it.partition(), it.offset(), Copy.IMPORT_BYTES)
          .setCurrentLeaderEpoch(it.partition().leaderEpoch())
          .setLastFetchedEpoch(it.lastEpoch())
          .setLogStartOffset(it.logStartOffset());
    }
    CompletableFuture<List<Fetched>> answer =
        send(link, broker, new FetchRequest.SimpleBuilder(request))
            .thenApply(it -> inOrder(role, wanted, (FetchResponseData) it));
    onLoop(
        answer,
        got -> {
          if (got.isEmpty() && answer.exceptionNow() instanceof RecordTooLargeException cause) {
            fetchApart(broker, role, wanted, cause, done);
          } else {
            done.accept(got.orElseGet(() -> Collections.nCopies(wanted.size(), Refusal.TRY_AGAIN)));
          }
        });
  }

  /** Finds the partition whose batch fits no answer, so that it holds up no other. */
  private void fetchApart(
      int broker,
      Role role,
      List<Wanted> wanted,
      KafkaException cause,
      Consumer<List<Fetched>> done) {
    if (wanted.size() == 1) {
      complain(wanted.getFirst().partition().name(), cause);
      done.accept(List.of(Refusal.TRY_AGAIN));
      return;
    }
    int half = wanted.size() / 2;
    BiConsumer<List<Wanted>, Consumer<List<Fetched>>> fetch =
        (some, then) ->
            realm.scheduler().after(RECONNECT_MS, () -> sendFetch(broker, role, some, 0, then));
    // Each half's batches are left to the next fetch, as all together could fill the heap.
    fetch.accept(
        wanted.subList(0, half),
        _ ->
            fetch.accept(
                wanted.subList(half, wanted.size()),
                _ -> done.accept(Collections.nCopies(wanted.size(), Refusal.TRY_AGAIN))));
  }

  @Override
  public void offset(
      int broker, KafkaPartition partition, Bound bound, Consumer<Optional<Long>> done) {
    offsets.ask(broker, new OffsetQuestion(partition, bound), done);
  }

  private void listOffsets(
      int broker, List<OffsetQuestion> asked, Consumer<List<Optional<Long>>> done) {

    // Only this replica id is answered by a broker that does not lead.
    var request =
        ListOffsetsRequest.Builder.forReplica(
                ApiKeys.LIST_OFFSETS.latestVersion(false), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
            .setTargetTimes(OffsetQuestion.toKafka(asked));
    ask(
        questions,
        broker,
        request,
        answer -> offsetsIn((ListOffsetsResponseData) answer),
        found ->
            done.accept(
                asked.stream()
                    .map(it -> found.map(all -> all.get(it.partition().name())))
                    .toList()));
  }

  private Map<TopicPartition, Long> offsetsIn(ListOffsetsResponseData answer) {
    var found = new HashMap<TopicPartition, Long>();
    for (var topic : answer.topics()) {
      for (var part : topic.partitions()) {
        var name = new TopicPartition(topic.name(), part.partitionIndex());
        if (part.errorCode() == Errors.NONE.code()) {
          found.put(name, part.offset());
        } else {
          complain(name, Errors.forCode(part.errorCode()).exception());
        }
      }
    }
    return found;
  }

  /** A name of one character is its own hash, so that group would lie in the partition. */
  @Override
  public void hasResigned(int broker, KafkaPartition partition, Consumer<Boolean> done) {
    var request =
        new DescribeGroupsRequestData().setGroups(List.of(Character.toString(partition.index())));
    ask(
        questions,
        broker,
        new DescribeGroupsRequest.Builder(request),
        answer ->
            Errors.forCode(((DescribeGroupsResponseData) answer).groups().getFirst().errorCode()),
        error -> done.accept(error.equals(Optional.of(Errors.NOT_COORDINATOR))));
  }

  @Override
  public void producers(
      int broker, KafkaPartition partition, Consumer<Optional<List<KafkaProducer>>> done) {
    describeProducers(
        broker,
        partition,
        listed ->
            done.accept(listed.map(all -> all.stream().map(LinkedSource::positionOf).toList())));
  }

  private static KafkaProducer positionOf(ProducerState producer) {
    return KafkaProducer.newBuilder()
        .setId(producer.producerId())
        .setEpoch(producer.producerEpoch())
        .setNextSequence((producer.lastSequence() + 1) & Integer.MAX_VALUE)
        .build();
  }

  private void describeProducers(
      int broker, KafkaPartition partition, Consumer<Optional<List<ProducerState>>> done) {
    var topic =
        new DescribeProducersRequestData.TopicRequest()
            .setName(partition.topic())
            .setPartitionIndexes(List.of(partition.index()));
    var request = new DescribeProducersRequestData();
    request.topics().add(topic);
    ask(
        consumer,
        broker,
        new DescribeProducersRequest.Builder(request),
        answer -> {
          var found =
              ((DescribeProducersResponseData) answer).topics().getFirst().partitions().getFirst();
          if (found.errorCode() != Errors.NONE.code()) {
            complain(partition.name(), Errors.forCode(found.errorCode()).exception());
            throw Errors.forCode(found.errorCode()).exception();
          }
          return found.activeProducers();
        },
        done);
  }

  @Override
  public void transactionalIds(
      KafkaPartition partition, long sinceMs, Consumer<Optional<List<String>>> done) {
    describeProducers(
        partition.leader(),
        partition,
        listed -> {
          List<Long> active =
              listed.orElse(List.of()).stream()
                  .map(KafkaWriter::new)
                  .filter(it -> it.isActiveSince(sinceMs))
                  .map(KafkaWriter::producerId)
                  .toList();
          if (active.isEmpty()) {
            done.accept(listed.map(_ -> List.of()));
          } else {
            listTransactions(active, done);
          }
        });
  }

  private void listTransactions(List<Long> producers, Consumer<Optional<List<String>>> done) {
    var request = new ListTransactionsRequestData().setProducerIdFilters(producers);
    List<Node> brokers = cluster.view().liveBrokers();
    var answers = new ArrayList<List<String>>();
    var gather = new Gather();
    for (Node broker : brokers) {
      ask(
          consumer,
          broker.id(),
          new ListTransactionsRequest.Builder(request),
          answer -> {
            var listed = (ListTransactionsResponseData) answer;
            Errors.forCode(listed.errorCode()).maybeThrow();
            return listed.transactionStates().stream().map(it -> it.transactionalId()).toList();
          },
          gather.part((Optional<List<String>> ids) -> ids.ifPresent(answers::add)));
    }
    gather.then(
        () ->
            done.accept(
                Optional.of(answers.stream().flatMap(List::stream).sorted().toList())
                    .filter(_ -> answers.size() == Math.max(brokers.size(), 1))));
  }

  @Override
  public void setIsr(KafkaPartition seen, List<Integer> isr, Consumer<Boolean> done) {
    onLoop(cluster.setIsr(seen, isr), epoch -> done.accept(epoch.isPresent()));
  }

  private List<Fetched> inOrder(Role role, List<Wanted> wanted, FetchResponseData answer) {
    var parts = Fetches.partsOf(answer);
    return wanted.stream()
        .map(it -> read(role, it, parts.apply(it.partition()).orElse(null)))
        .toList();
  }

  private Fetched read(Role role, Wanted wanted, FetchResponseData.@Nullable PartitionData part) {
    KafkaPartition partition = wanted.partition();
    if (part == null) {
      return Refusal.TRY_AGAIN;
    } else if (part.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()) {
      return Refusal.OUT_OF_RANGE;
    } else if (FetchResponse.isDivergingEpoch(part)) {
      return Refusal.DIVERGED;
    }
    try {
      Errors.forCode(part.errorCode()).maybeThrow();
      Records records = FetchResponse.recordsOrFail(part);
      List<KafkaBatch> batches =
          role == Role.CONSUMER
              ? KafkaBatches.of(records)
              : KafkaBatches.withFingerprints(records, _ -> true);
      // Kafka leaves a large batch out of an answer that has another partition's records.
      if (!batches.isEmpty() || wanted.offset() >= part.highWatermark()) {
        complaints.remove(partition.name());
      }
      return new Batches(batches, part.logStartOffset(), part.highWatermark());
    } catch (KafkaException e) {
      complain(partition.name(), e);
      return Refusal.TRY_AGAIN;
    }
  }

  /** Once for a partition, and not of the errors that every election brings. */
  private void complain(TopicPartition partition, KafkaException cause) {
    boolean passes =
        cause instanceof RetriableException && !(cause instanceof CorruptRecordException);
    if (!passes && complaints.put(partition, String.valueOf(cause.getMessage())) == null) {
      LOG.warn("Cannot copy {} from Kafka: {}", partition, cause.getMessage());
    }
  }

  private <T> void ask(
      KafkaLink link,
      int broker,
      AbstractRequest.Builder<?> request,
      Function<ApiMessage, T> read,
      Consumer<Optional<T>> done) {
    onLoop(send(link, broker, request).thenApply(read), done);
  }

  private CompletableFuture<ApiMessage> send(
      KafkaLink link, int broker, AbstractRequest.Builder<?> request) {
    KafkaView.Broker known = cluster.view().broker(broker);
    return known == null
        ? CompletableFuture.failedFuture(Errors.BROKER_NOT_AVAILABLE.exception())
        : link.send(known.node(), request).thenApply(AbstractResponse::data);
  }

  private <T> void onLoop(CompletableFuture<T> answer, Consumer<Optional<T>> done) {
    var _ =
        answer.whenComplete((it, _) -> loop.execute(() -> done.accept(Optional.ofNullable(it))));
  }
}
