package dev.baton.kafka.fetch;

import dev.baton.core.codec.WriterPool;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Directory;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Fetch. A session belongs to its connection and ends with it, so sessions need no cache and no
 * eviction. A client that reconnects starts a new one, as it does when Kafka has evicted it.
 */
public final class FetchApi {

  private static final long MAX_SPARE_BYTES = 16 << 20;

  private final Mirror broker;
  private final Directory directory;
  private final Leaders leaders;
  private final LongPoll.Context context;
  private final ForcedRefresh refresh;
  private final WaitingPolls waiting;
  private final AtomicLong sessionPartitions;
  private final Tails tails;

  public FetchApi(
      Mirror broker,
      Directory directory,
      Leaders leaders,
      Redirects redirects,
      ForcedRefresh refresh,
      AtomicLong sessionPartitions) {
    this.sessionPartitions = sessionPartitions;
    this.tails = new Tails(broker);
    this.refresh = refresh;
    this.broker = broker;
    this.directory = directory;
    this.leaders = leaders;
    this.context =
        new LongPoll.Context(
            broker, directory, redirects, new FetchSpacing(), new WriterPool(MAX_SPARE_BYTES));
    this.waiting = new WaitingPolls(broker.scheduler());
    leaders.onGain(waiting::gained);
  }

  public Runnable prepare(Exchange exchange, FetchRequestData request) {
    return new Step(exchange, request);
  }

  private void serve(Exchange exchange, FetchRequestData request, Map<Cursor.Key, Errors> refused) {
    Client client = exchange.client();
    if (client.isClosed()) {
      exchange.finish();
      return;
    }
    if (refresh.refusesFetch(exchange, request)
        || (namesMissingPartition(request) && exchange.awaitCatalog())) {
      return;
    }
    leaders.followCatalog();
    Fetcher fetcher = client.resident() instanceof Fetcher known ? known : new Fetcher();
    client.setResident(fetcher);
    fetcher.fetch(exchange, request, refused);
  }

  private boolean namesMissingPartition(FetchRequestData request) {
    for (var asked : request.topics()) {
      Topic topic = directory.topic(asked.topic(), asked.topicId());
      for (var partition : asked.partitions()) {
        if (!Directory.has(topic, partition.partition())) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean usesTopicIds(Exchange exchange) {
    return exchange.version() >= FetchReply.FIRST_VERSION_WITH_TOPIC_IDS;
  }

  private boolean hasRoom(FetchRequestData request) {
    long partitions = sessionPartitions.get();
    for (var topic : request.topics()) {
      partitions += topic.partitions().size();
    }
    return partitions <= Limits.SESSION_PARTITIONS;
  }

  private static boolean isFull(FetchRequestData request) {
    int epoch = request.sessionEpoch();
    return epoch == FetchMetadata.INITIAL_EPOCH || epoch == FetchMetadata.FINAL_EPOCH;
  }

  /**
   * A session holds only partitions that have passed the access check. A consumer that asks for
   * others gets no session, because it would not ask for them again once it has the right.
   */
  private final class Step implements Api.TopicStep {
    private final Exchange exchange;
    private final FetchRequestData request;
    private Map<Cursor.Key, Errors> refused = Map.of();
    private boolean losesSession;

    Step(Exchange exchange, FetchRequestData request) {
      this.exchange = exchange;
      this.request = request;
    }

    @Override
    public void run() {
      if (losesSession) {
        Fetcher.refuse(exchange, Errors.FETCH_SESSION_ID_NOT_FOUND);
      } else {
        serve(exchange, request, refused);
      }
    }

    @Override
    public boolean allTopicsPass(Api.TopicCheck check) {
      for (var topic : request.topics()) {
        if (check.of(topic.topic(), topic.topicId()) != Errors.NONE) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void refuseTopics(Api.TopicCheck check) {
      losesSession = !isFull(request);
      refused = new LinkedHashMap<>();
      var allowed = new ArrayList<FetchRequestData.FetchTopic>();
      for (var topic : request.topics()) {
        Errors error = check.of(topic.topic(), topic.topicId());
        if (error == Errors.NONE) {
          allowed.add(topic);
        } else {
          var key = new Cursor.TopicKey(topic.topic(), topic.topicId());
          topic.partitions().forEach(it -> refused.put(new Cursor.Key(key, it.partition()), error));
        }
      }
      request.setTopics(allowed).setSessionEpoch(FetchMetadata.FINAL_EPOCH);
    }
  }

  /** The fetching side of one connection. */
  private final class Fetcher implements Client.Resident {
    private final List<LongPoll> polls = new ArrayList<>(1);
    private @Nullable FetchSession kept;

    void fetch(Exchange exchange, FetchRequestData request, Map<Cursor.Key, Errors> refused) {
      if (isFull(request)) {
        LongPoll poll = poll(exchange, request, sessionForFull(exchange, request));
        refused.forEach(poll::includeRefusal);
        poll.start(true);
        return;
      }
      FetchSession session = kept;
      if (session == null || session.id() != request.sessionId()) {
        refuse(exchange, Errors.FETCH_SESSION_ID_NOT_FOUND);
      } else if (session.poll() != null || !session.advance(request.sessionEpoch())) {
        refuse(exchange, Errors.INVALID_FETCH_SESSION_EPOCH);
      } else if (session.usesTopicIds() != usesTopicIds(exchange)) {
        endSession();
        refuse(exchange, Errors.FETCH_SESSION_TOPIC_ID_ERROR);
      } else if (!hasRoom(request)) {
        endSession();
        refuse(exchange, Errors.FETCH_SESSION_ID_NOT_FOUND);
      } else {
        poll(exchange, request, session).start(false);
      }
    }

    @Override
    public void hurry() {
      polls.forEach(LongPoll::end);
    }

    @Override
    public void close() {
      hurry();
      endSession();
    }

    private FetchSession sessionForFull(Exchange exchange, FetchRequestData request) {
      boolean wantsSession = request.sessionEpoch() == FetchMetadata.INITIAL_EPOCH;
      if (wantsSession || request.sessionId() != FetchMetadata.INVALID_SESSION_ID) {
        endSession();
      }
      if (wantsSession && hasRoom(request)) {
        int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
        var session = new FetchSession(broker.scheduler(), tails, id, usesTopicIds(exchange));
        kept = session;
        return session;
      }
      return new FetchSession(
          broker.scheduler(), tails, FetchMetadata.INVALID_SESSION_ID, usesTopicIds(exchange));
    }

    private LongPoll poll(Exchange exchange, FetchRequestData request, FetchSession session) {
      boolean lasting = session.id() != FetchMetadata.INVALID_SESSION_ID;
      int sizeBefore = session.size();
      session.update(request);
      if (lasting && session.size() != sizeBefore) {
        sessionPartitions.addAndGet(session.size() - sizeBefore);
      }
      if (session.size() > 0) {
        exchange.client().profile().served(broker.scheduler().nowMs());
      }
      var poll =
          new LongPoll(
              context,
              exchange,
              request,
              session,
              answered -> {
                polls.remove(answered);
                waiting.remove(answered);
                if (!lasting) {
                  session.close();
                }
              });
      polls.add(poll);
      waiting.add(poll);
      return poll;
    }

    private void endSession() {
      FetchSession session = kept;
      if (session == null) {
        return;
      }
      kept = null;
      sessionPartitions.addAndGet(-session.size());
      session.close();
      LongPoll poll = session.poll();
      if (poll != null) {
        poll.end();
      }
    }

    private static void refuse(Exchange exchange, Errors error) {
      exchange.answer(new FetchResponseData().setErrorCode(error.code()));
    }
  }
}
