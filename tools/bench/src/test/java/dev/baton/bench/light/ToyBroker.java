package dev.baton.bench.light;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;

/** One partition in memory, for producers and for members that assign. It can have one flaw. */
final class ToyBroker implements AutoCloseable {
  enum Flaw {
    NONE,
    STORES_RETRIES_AGAIN,
    ANSWERS_RETRIES_WITH_THE_END,
    DELIVERS_AT_ONCE,
    DELIVERS_DISTANT_ONES,
    DELIVERS_TWICE,
    NEVER_DELIVERS,
    GIVES_NO_OFFSETS,
    CALLS_RETRIES_DUPLICATES,
    CALLS_RETRIES_DUPLICATES_AND_STORES_THEM,
    CALLS_A_NEW_BATCH_A_DUPLICATE,
    FORGETS_COMMITS,
    ONCE_CALLS_AN_OFFSET_OUT_OF_RANGE,
    DELETES_UNREAD_RECORDS
  }

  static final String TOPIC = "t";
  private static final Uuid TOPIC_ID = new Uuid(1, 2);

  private record BatchId(long producer, int sequence) {}

  private record Pending(long atEpochMs, SimpleRecord record) {}

  private final Flaw flaw;
  private final ServerSocket server = new ServerSocket(0, 100, InetAddress.ofLiteral("127.0.0.1"));
  private final List<SimpleRecord> log = new ArrayList<>();
  private final Map<BatchId, Long> firstOffsets = new HashMap<>();
  private final Queue<Pending> pending =
      new PriorityQueue<>(Comparator.comparingLong(Pending::atEpochMs));
  private final Map<String, Long> commits = new HashMap<>();
  private final AtomicBoolean ignoresNextProducer = new AtomicBoolean();
  private long producers;
  private long start;
  private boolean refusedAFetch;

  ToyBroker(Flaw flaw) throws IOException {
    this.flaw = flaw;
    Thread.startVirtualThread(this::accept);
  }

  String address() {
    return "127.0.0.1:" + server.getLocalPort();
  }

  /** The next connection that asks for a producer id is kept open, and never answered. */
  void ignoreNextProducer() {
    ignoresNextProducer.set(true);
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> serve(socket));
      }
    } catch (IOException _) {
      // Closed.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        ByteBuffer frame = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        RequestHeader header = RequestHeader.parse(frame);
        ApiMessage request = header.apiKey().messageType.newRequest();
        request.read(new ByteBufferAccessor(frame), header.apiVersion());
        if (request instanceof InitProducerIdRequestData && ignoresNextProducer.getAndSet(false)) {
          in.transferTo(OutputStream.nullOutputStream());
          return;
        }
        if (request instanceof FetchRequestData) {
          Thread.sleep(5);
        }
        ResponseHeader back = header.toResponseHeader();
        ByteBuffer answer =
            RequestUtils.serialize(
                back.data(), back.headerVersion(), answer(request), header.apiVersion());
        out.writeInt(answer.remaining());
        out.write(Utils.toArray(answer));
      }
    } catch (IOException | InterruptedException _) {
      // The client has gone.
    }
  }

  private synchronized ApiMessage answer(ApiMessage request) {
    return switch (request) {
      case ApiVersionsRequestData _ -> versions();
      case MetadataRequestData _ -> metadata();
      case InitProducerIdRequestData _ ->
          new InitProducerIdResponseData().setProducerId(producers++);
      case ProduceRequestData produce -> produce(produce);
      case FetchRequestData fetch ->
          fetch(fetch.topics().getFirst().partitions().getFirst().fetchOffset());
      case ListOffsetsRequestData _ -> startOffset();
      case FindCoordinatorRequestData _ ->
          new FindCoordinatorResponseData()
              .setCoordinators(
                  List.of(
                      new FindCoordinatorResponseData.Coordinator()
                          .setHost("127.0.0.1")
                          .setPort(server.getLocalPort())));
      case OffsetCommitRequestData commit -> commit(commit);
      case OffsetFetchRequestData fetch -> committed(fetch.groups().getFirst().groupId());
      default -> throw new IllegalArgumentException(request.toString());
    };
  }

  private static ApiMessage versions() {
    var answer = new ApiVersionsResponseData();
    for (ApiKeys api : Stock.VERSIONS.keySet()) {
      answer
          .apiKeys()
          .add(
              new ApiVersionsResponseData.ApiVersion()
                  .setApiKey(api.id)
                  .setMaxVersion(api.latestVersion()));
    }
    return answer;
  }

  private ApiMessage metadata() {
    var answer = new MetadataResponseData();
    answer
        .brokers()
        .add(
            new MetadataResponseData.MetadataResponseBroker()
                .setHost("127.0.0.1")
                .setPort(server.getLocalPort()));
    answer
        .topics()
        .add(
            new MetadataResponseData.MetadataResponseTopic()
                .setName(TOPIC)
                .setTopicId(TOPIC_ID)
                .setPartitions(
                    List.of(
                        new MetadataResponseData.MetadataResponsePartition().setLeaderEpoch(0))));
    return answer;
  }

  private ApiMessage produce(ProduceRequestData request) {
    var records =
        (MemoryRecords) request.topicData().iterator().next().partitionData().getFirst().records();
    RecordBatch batch = records.firstBatch();
    BatchId id = new BatchId(batch.producerId(), batch.baseSequence());
    Long offset = firstOffsets.get(id);
    boolean isCalledDuplicate =
        switch (flaw) {
          case CALLS_RETRIES_DUPLICATES, CALLS_RETRIES_DUPLICATES_AND_STORES_THEM -> offset != null;
          case CALLS_A_NEW_BATCH_A_DUPLICATE -> id.sequence() == 0;
          default -> false;
        };
    if (isCalledDuplicate) {
      if (flaw == Flaw.CALLS_RETRIES_DUPLICATES_AND_STORES_THEM) {
        store(batch);
      }
      offset = -1L;
    } else if (offset == null || flaw == Flaw.STORES_RETRIES_AGAIN) {
      offset = store(batch);
      firstOffsets.put(id, offset);
    } else if (flaw == Flaw.ANSWERS_RETRIES_WITH_THE_END) {
      offset = (long) log.size();
    }
    var outcome =
        new ProduceResponseData.PartitionProduceResponse()
            .setErrorCode(isCalledDuplicate ? Errors.DUPLICATE_SEQUENCE_NUMBER.code() : 0)
            .setBaseOffset(flaw == Flaw.GIVES_NO_OFFSETS ? -1 : offset);
    var answer = new ProduceResponseData();
    answer
        .responses()
        .add(
            new ProduceResponseData.TopicProduceResponse()
                .setTopicId(TOPIC_ID)
                .setPartitionResponses(List.of(outcome)));
    return answer;
  }

  private long store(RecordBatch batch) {
    long offset = log.size();
    for (var record : batch) {
      SimpleRecord copy = new SimpleRecord(record);
      if (record.headers().length == 0) {
        log.add(copy);
        continue;
      }
      offset = -1;
      assertThat(record.headers()[0].key()).isEqualTo("baton-deliver-at");
      long atEpochMs = Long.parseLong(new String(record.headers()[0].value(), UTF_8));
      boolean distant = atEpochMs > System.currentTimeMillis() + Duration.ofDays(1).toMillis();
      switch (flaw) {
        case DELIVERS_AT_ONCE -> pending.add(new Pending(distant ? atEpochMs : 0, copy));
        case DELIVERS_DISTANT_ONES -> pending.add(new Pending(distant ? 0 : atEpochMs, copy));
        case DELIVERS_TWICE -> pending.addAll(Collections.nCopies(2, new Pending(atEpochMs, copy)));
        case NEVER_DELIVERS -> {}
        default -> pending.add(new Pending(atEpochMs, copy));
      }
    }
    return offset;
  }

  private ApiMessage fetch(long offset) {
    while (!pending.isEmpty() && pending.element().atEpochMs() <= System.currentTimeMillis()) {
      log.add(pending.remove().record());
    }
    SimpleRecord[] rest = log.subList((int) offset, log.size()).toArray(SimpleRecord[]::new);
    var partition =
        new FetchResponseData.PartitionData()
            .setRecords(MemoryRecords.withRecords(offset, Compression.NONE, rest));
    if (offset >= 10 && rest.length > 0 && !refusedAFetch) {
      refusedAFetch = true;
      start = flaw == Flaw.DELETES_UNREAD_RECORDS ? offset + 1 : 0;
      if (flaw == Flaw.ONCE_CALLS_AN_OFFSET_OUT_OF_RANGE) {
        partition.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
      }
    }
    if (offset < start) {
      partition.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    }
    return new FetchResponseData()
        .setResponses(
            List.of(
                new FetchResponseData.FetchableTopicResponse()
                    .setTopicId(TOPIC_ID)
                    .setPartitions(List.of(partition))));
  }

  private ApiMessage startOffset() {
    var partition = new ListOffsetsResponseData.ListOffsetsPartitionResponse().setOffset(start);
    return new ListOffsetsResponseData()
        .setTopics(
            List.of(
                new ListOffsetsResponseData.ListOffsetsTopicResponse()
                    .setName(TOPIC)
                    .setPartitions(List.of(partition))));
  }

  private ApiMessage commit(OffsetCommitRequestData request) {
    if (flaw != Flaw.FORGETS_COMMITS) {
      request
          .topics()
          .forEach(
              topic ->
                  commits.put(request.groupId(), topic.partitions().getFirst().committedOffset()));
    }
    return new OffsetCommitResponseData()
        .setTopics(
            List.of(
                new OffsetCommitResponseData.OffsetCommitResponseTopic()
                    .setName(TOPIC)
                    .setPartitions(
                        List.of(new OffsetCommitResponseData.OffsetCommitResponsePartition()))));
  }

  private ApiMessage committed(String group) {
    var partition =
        new OffsetFetchResponseData.OffsetFetchResponsePartitions()
            .setCommittedOffset(commits.getOrDefault(group, -1L));
    var topic =
        new OffsetFetchResponseData.OffsetFetchResponseTopics()
            .setName(TOPIC)
            .setPartitions(List.of(partition));
    return new OffsetFetchResponseData()
        .setGroups(
            List.of(
                new OffsetFetchResponseData.OffsetFetchResponseGroup()
                    .setGroupId(group)
                    .setTopics(List.of(topic))));
  }
}
