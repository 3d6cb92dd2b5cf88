package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.rejoin.MemberStarts;
import dev.baton.kafka.rejoin.Rejoins;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.socket.Stalls;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Fetch. A session belongs to its connection and ends with it, so sessions need no cache and no
 * eviction. A client that reconnects starts a new one, as it does when Kafka has evicted it.
 */
public final class FetchApi {
  /** What a partition takes in an answer, but for its topic's name. */
  private static final int PARTITION_BYTES = 64;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final LongPoll.Context context;
  private final ForcedRefresh refresh;
  private final WaitingPolls waiting;
  private final AtomicLong sessionPartitions;
  private final Tails tails;
  private final Congestion congestion;

  public FetchApi(
      Mirror mirror,
      MetadataCache metadataCache,
      Leaders leaders,
      Redirects redirects,
      Rejoins rejoins,
      ForcedRefresh refresh,
      Stalls stalls,
      AtomicLong sessionPartitions,
      int loops) {
    this.sessionPartitions = sessionPartitions;
    this.tails = new Tails(mirror);
    this.refresh = refresh;
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
    this.congestion = new Congestion(mirror.scheduler(), mirror::usualCallMs);
    var spacing =
        new FetchSpacing(
            loops * mirror.scheduler().scale().traffic(), mirror::usualCallMs, congestion::delayMs);
    this.context =
        new LongPoll.Context(
            mirror,
            metadataCache,
            redirects,
            rejoins,
            stalls,
            spacing,
            new ReadReplicas(mirror, metadataCache, leaders));
    this.waiting = new WaitingPolls(mirror.scheduler(), rejoins::isPaused);
    leaders.onGain(waiting::gained);
    rejoins.onPause(waiting::paused);
  }

  public Runnable prepare(Exchange exchange, FetchMessage request) {
    return new Step(exchange, request);
  }

  static void onValidation(Client client, PartitionId partition) {
    if (client.resident() instanceof Fetcher fetcher) {
      fetcher.epochHints.onValidation(partition);
    }
  }

  /** See {@link FetchSpacing}. */
  public int spacingMs() {
    return context.spacing().spacingMs(mirror.scheduler().nowMs());
  }

  private void serve(Exchange exchange, FetchMessage request, Map<Cursor.Key, Errors> refused) {
    Client client = exchange.client();
    if (client.isClosed()) {
      exchange.finish();
      return;
    }
    if (missingBytes(request) > 0 && exchange.awaitCatalog()) {
      return;
    }
    leaders.followCatalog();
    if (MemberStarts.awaitsFetch(client)) {
      reportStarts(exchange, request);
    }
    if (client.resident() instanceof Fetcher known) {
      // This fetch has just acknowledged the last answer, so the kernel's figure is fresh.
      if (congestion.wantsSample()) {
        congestion.sample(client.queueDelayMicros());
      }
      known.fetch(exchange, request, refused);
      return;
    }
    metadataCache.noteAddresses();
    var fetcher = new Fetcher();
    client.setResident(fetcher);
    waiting.add(client, fetcher.polls);
    fetcher.fetch(exchange, request, refused);
  }

  private void reportStarts(Exchange exchange, FetchMessage request) {
    for (FetchMessage.Position position : request.positions) {
      Cursor.Key key = position.key();
      PartitionId partition =
          MetadataCache.partition(
              metadataCache.topic(key.topic().name(), key.topic().id()), key.index());
      if (partition != null) {
        MemberStarts.onFetch(mirror, exchange, partition, position.offset());
      }
    }
  }

  /** What it takes to name those of the request's partitions that do not exist. */
  private long missingBytes(FetchMessage request) {
    long bytes = 0;
    for (int i = 0; i < request.positions.size(); i++) {
      Cursor.Key key = request.positions.get(i).key();
      if (!MetadataCache.has(
          metadataCache.topic(key.topic().name(), key.topic().id()), key.index())) {
        bytes += PARTITION_BYTES + key.topic().name().length();
      }
    }
    return bytes;
  }

  private static boolean usesTopicIds(Exchange exchange) {
    return exchange.version() >= FetchReply.FIRST_VERSION_WITH_TOPIC_IDS;
  }

  private boolean hasRoom(FetchMessage request) {
    return sessionPartitions.get() + request.positions.size() <= Limits.SESSION_PARTITIONS;
  }

  /**
   * A session holds only partitions that have passed the access check. A consumer that asks for
   * others gets no session, because it would not ask for them again once it has the right.
   */
  private final class Step implements Api.TopicStep {
    private final Exchange exchange;
    private final FetchMessage request;
    private Map<Cursor.Key, Errors> refused = Map.of();
    private boolean losesSession;

    Step(Exchange exchange, FetchMessage request) {
      this.exchange = exchange;
      this.request = request;
    }

    @Override
    public void run() {
      if (refresh.refusesFetch(exchange.client(), request.isFull())) {
        refuseTopics((_, _) -> Errors.NOT_LEADER_OR_FOLLOWER);
      }
      if (losesSession) {
        Fetcher.refuse(exchange, Errors.FETCH_SESSION_ID_NOT_FOUND);
      } else {
        serve(exchange, request, refused);
      }
    }

    @Override
    public boolean allTopicsPass(Api.TopicCheck check) {
      for (int i = 0; i < request.positions.size(); i++) {
        if (errorOf(request.positions.get(i), check) != Errors.NONE) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void refuseTopics(Api.TopicCheck check) {
      losesSession |= !request.isFull();
      refused = new LinkedHashMap<>(refused);
      for (FetchMessage.Position position : request.positions) {
        Errors error = errorOf(position, check);
        if (error != Errors.NONE) {
          refused.put(position.key(), error);
        }
      }
      request.positions.removeIf(position -> refused.containsKey(position.key()));
      request.sessionEpoch = FetchMetadata.FINAL_EPOCH;
    }

    private static Errors errorOf(FetchMessage.Position position, Api.TopicCheck check) {
      return check.of(position.key().topic().name(), position.key().topic().id());
    }
  }

  /** The fetching side of one connection. */
  private final class Fetcher implements Client.Resident {
    private final List<LongPoll> polls = new ArrayList<>(1);
    private final Consumer<LongPoll> whenAnswered = polls::remove;
    private final ReadTurn turn = new ReadTurn(mirror);
    private final EpochHints epochHints = new EpochHints();
    private @Nullable FetchSession kept;

    void fetch(Exchange exchange, FetchMessage request, Map<Cursor.Key, Errors> refused) {
      if (request.isFull()) {
        LongPoll poll = poll(exchange, request, sessionForFull(exchange, request));
        refused.forEach(poll::includeRefusal);
        poll.start(true);
        return;
      }
      FetchSession session = kept;
      if (session == null || session.id() != request.sessionId) {
        refuse(exchange, Errors.FETCH_SESSION_ID_NOT_FOUND);
      } else if (session.poll() != null || !session.advance(request.sessionEpoch)) {
        refuse(exchange, Errors.INVALID_FETCH_SESSION_EPOCH);
      } else if (session.usesTopicIds() != usesTopicIds(exchange)) {
        endSession();
        refuse(exchange, Errors.FETCH_SESSION_TOPIC_ID_ERROR);
      } else if (!hasRoom(request) || !session.takesMissing(missingBytes(request))) {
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
      waiting.remove(polls);
    }

    private FetchSession sessionForFull(Exchange exchange, FetchMessage request) {
      boolean wantsSession = request.sessionEpoch == FetchMetadata.INITIAL_EPOCH;
      if (wantsSession || request.sessionId != FetchMetadata.INVALID_SESSION_ID) {
        endSession();
      }
      if (wantsSession && hasRoom(request)) {
        int id = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
        var session = new FetchSession(mirror.scheduler(), tails, id, usesTopicIds(exchange));
        if (session.takesMissing(missingBytes(request))) {
          kept = session;
          return session;
        }
      }
      return new FetchSession(
          mirror.scheduler(), tails, FetchMetadata.INVALID_SESSION_ID, usesTopicIds(exchange));
    }

    private LongPoll poll(Exchange exchange, FetchMessage request, FetchSession session) {

      int sizeBefore = session.size();
      session.update(request);
      if (session.isLasting() && session.size() != sizeBefore) {
        sessionPartitions.addAndGet(session.size() - sizeBefore);
      }
      if (session.size() > 0) {
        exchange.client().profile().served(mirror.scheduler().nowMs());
      }
      var poll = new LongPoll(context, exchange, request, session, turn, epochHints, whenAnswered);
      polls.add(poll);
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
