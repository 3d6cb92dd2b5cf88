package dev.baton.kafka.clients;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.routing.GroupClient;
import dev.baton.kafka.clients.ClientLibrary.Redirection;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import java.util.EnumSet;
import java.util.Set;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.jspecify.annotations.Nullable;

/**
 * What a connection has shown of its client. Handlers record it, and {@code SheddingPolicy} judges
 * it. Recording a produce or a fetch only sets fields.
 */
public final class ClientProfile {
  /** The time of something that has not happened. It is safe to subtract from the clock. */
  public static final long NEVER = Long.MIN_VALUE / 2;

  /** From this version, a refusal can name the new leader. */
  public static final short FIRST_PRODUCE_WITH_HINTS = 10;

  public static final short FIRST_FETCH_WITH_HINTS = 16;

  private static final Set<ApiKeys> SETTING_UP =
      Set.of(
          ApiKeys.SASL_HANDSHAKE,
          ApiKeys.SASL_AUTHENTICATE,
          ApiKeys.METADATA,
          ApiKeys.INIT_PRODUCER_ID);

  /** librdkafka's consumer has a connection apart for its group, which carries none of these. */
  private static final Set<ApiKeys> NEVER_TO_CONSUMERS_COORDINATOR =
      EnumSet.of(
          ApiKeys.LIST_OFFSETS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.DESCRIBE_GROUPS,
          ApiKeys.CONSUMER_GROUP_DESCRIBE);

  private static final short KAFKAJS_FETCH_VERSION = 11;
  private static final short LAST_KAFKA_PYTHON_TRANSACTION_VERSION = 2;

  /**
   * Longer than a stock client waits for a connection, and far shorter than its routine refresh.
   */
  private static final long RETRY_MS = 40_000;

  private final ClientIdentity identity = new ClientIdentity();
  private final ClientUsage usage = new ClientUsage();
  private final CommitRhythm commits = new CommitRhythm();
  private final AdminCalls adminCalls = new AdminCalls();
  private final UncommittedPartitions uncommitted = new UncommittedPartitions();
  private boolean pastHandshake;
  private short fetchVersion = -1;
  private boolean doneWork;
  private boolean streams;
  private boolean sentAdminRequest;
  private int roundTripMs = Integer.MAX_VALUE;

  private long servedAtMs = NEVER;
  private long keptAtMs = NEVER;
  private long lookedUpAtMs = NEVER;
  private @Nullable PartitionId lastProducedTo;
  private boolean asksForNoAcks;
  private boolean producedWithoutAcks;
  private long throttledAtMs = NEVER;
  private long lullFromMs = NEVER;
  private long misdirectedAtMs = NEVER;
  private long refusedAtMs = NEVER;
  private long knowsLeadersUpToMs = NEVER;
  private long toldOfVacancyAtMs = NEVER;
  private boolean knowsSuccessor;

  private boolean usesGroups;
  private boolean followsRefusals;
  private boolean classicMember;
  private boolean awaitsMemberId;
  private boolean rejoined;

  private boolean transacts;
  private boolean commitsInTransactions;
  private long endedTransactionAtMs = NEVER;

  /** It has sent ApiVersions. */
  public void introduced(
      String name, String version, @Nullable String id, short requestVersion, int correlationId) {
    identity.introduced(name, version, id, requestVersion, correlationId);
  }

  /** A request has arrived this long after the answer to its ApiVersions. */
  public void followedVersionsAfter(long ms) {
    roundTripMs = (int) Math.min(roundTripMs, ms);
  }

  /**
   * No less than its round trip was at the start, proxies included, if its library sends nothing
   * until it has the versions. Java is one.
   */
  public long roundTripMs() {
    return roundTripMs;
  }

  /** It has sent a request other than ApiVersions. */
  public void sent(ApiKeys key, short version, @Nullable String id) {
    identity.sent(key, version);
    if (key == ApiKeys.FETCH) {
      fetchVersion = version;
    }
    streams |= key == ApiKeys.FETCH || key == ApiKeys.PRODUCE;
    sentAdminRequest |= NEVER_TO_CONSUMERS_COORDINATOR.contains(key);
    if (!doneWork) {
      doneWork = !SETTING_UP.contains(key);
    }
    if (!pastHandshake) {
      pastHandshake = true;
      identity.gaveClientId(id);
    }
  }

  /** It has produced, fetched or run a group through this node. */
  public void served(long nowMs) {
    servedAtMs = nowMs;
  }

  /** Its request belongs elsewhere, but was served, as a refusal would have made it rejoin. */
  public void kept(long nowMs) {
    keptAtMs = nowMs;
  }

  /** Notes a lookup of leaders. True if it made another just before, and has done no work since. */
  public boolean keepsLookingUp(long nowMs) {
    boolean repeats = nowMs - lookedUpAtMs < RETRY_MS && servedAtMs < lookedUpAtMs;
    lookedUpAtMs = nowMs;
    return repeats;
  }

  public long keptAtMs() {
    return keptAtMs;
  }

  public void produced(PartitionId partition, short version, boolean idempotent) {
    lastProducedTo = partition;
    identity.produced(version, idempotent);
  }

  public void producedWithoutAcks() {
    producedWithoutAcks = true;
  }

  public boolean hasProducedWithoutAcks() {
    return producedWithoutAcks;
  }

  public void throttled(long nowMs) {
    throttledAtMs = nowMs;
  }

  public long throttledAtMs() {
    return throttledAtMs;
  }

  /** From when a producer that sends in bursts counts as calm. */
  public long lullFromMs() {
    return lullFromMs;
  }

  public void setLullFromMs(long timeMs) {
    lullFromMs = timeMs;
  }

  /** Takes the first batch as evidence of the library. */
  public void recognize(ByteString batch, boolean answered) {
    asksForNoAcks = !answered;
    identity.wrote(batch, answered);
  }

  boolean asksForNoAcks() {
    return asksForNoAcks;
  }

  /** It has refreshed its metadata here, while this node led nothing. */
  public void toldOfVacancy(long nowMs) {
    toldOfVacancyAtMs = nowMs;
  }

  public long toldOfVacancyAtMs() {
    return toldOfVacancyAtMs;
  }

  /**
   * Whether the connection may be closed at all. A send can cross any close, so a producer must be
   * known to repeat it, or to watch its socket while it pauses.
   */
  public boolean mayBeClosed() {
    return produceVersion() < 0
        ? !has(Trait.OVERLOOKS_CLOSE) && !has(Trait.RETRIES_PARTLY)
        : has(Trait.SURVIVES_CLOSE) || has(Trait.SURVIVES_CLOSE_IN_PAUSE);
  }

  boolean hasFetched() {
    return fetchVersion >= 0;
  }

  /** aiokafka greets as kafka-go does, and fetches as kafkajs does. It follows with no rejoin. */
  public boolean fetchesForRejoiner() {
    return has(Trait.REJOINS_TO_FOLLOW)
        && !(has(Trait.GREETS_IN_OLDEST_VERSION) && fetchVersion >= KAFKAJS_FETCH_VERSION);
  }

  /** Only kafkajs does. */
  public boolean rejoinsIfFetchIsRefused() {
    return fetchesForRejoiner()
        && fetchVersion == KAFKAJS_FETCH_VERSION
        && !has(Trait.FOLLOWS_BY_COMMITS);
  }

  /** It is due to produce elsewhere, and cannot be told so in a response. */
  public void misdirected(long nowMs) {
    misdirectedAtMs = nowMs;
  }

  /** It has been given, or sent to, a broker that will outlast this one. */
  public void toldOfSuccessor() {
    knowsSuccessor = true;
  }

  public void forgetSuccessor() {
    knowsSuccessor = false;
    adminCalls.told(Set.of());
  }

  public void sentGroupRequest(ApiKeys key, long nowMs) {
    switch (key) {
      case FIND_COORDINATOR -> {
        return;
      }
      case OFFSET_FETCH, DESCRIBE_GROUPS, CONSUMER_GROUP_DESCRIBE, OFFSET_DELETE, DELETE_GROUPS ->
          adminCalls.calledCoordinator(nowMs);
      case OFFSET_COMMIT -> {
        commits.committed(nowMs);
        if (has(Trait.COMMITS_LIKE_ADMIN)) {
          adminCalls.calledCoordinator(nowMs);
        } else {
          followsRefusals = true;
        }
      }
      case JOIN_GROUP, SYNC_GROUP, HEARTBEAT -> {
        classicMember = true;
        followsRefusals = true;
      }
      case CONSUMER_GROUP_HEARTBEAT -> followsRefusals = true;
      default -> {}
    }
    usesGroups = true;
    servedAtMs = nowMs;
  }

  /** It has looked up a transaction's coordinator, or sent it a request. */
  public void sentTransactionRequest(ApiKeys key, short version, long nowMs) {
    identity.sentTransactionRequest(key, version);
    transacts = true;
    commitsInTransactions |= key == ApiKeys.TXN_OFFSET_COMMIT;
    if (key == ApiKeys.END_TXN) {
      endedTransactionAtMs = nowMs;
    }
  }

  /** For a request of this version to a transaction's coordinator, or to its group's. */
  public boolean transactsAsKafkaPython(short version) {
    return version <= LAST_KAFKA_PYTHON_TRANSACTION_VERSION
        && has(Trait.HANGS_AT_OFFSETS_ERROR)
        && !isHarmedByRetry();
  }

  /** kafka-python never dials a transaction's coordinator twice. A mere guess does not count. */
  boolean hangsIfCoordinatorReturns() {
    return transacts && has(Trait.HANGS_AT_OFFSETS_ERROR) && !has(Trait.UNRECOGNIZED);
  }

  public boolean commitsInTransactions() {
    return commitsInTransactions;
  }

  public long endedTransactionAtMs() {
    return endedTransactionAtMs;
  }

  /** From version 4 a newcomer joins twice, the second time with the id that it was given. */
  public void sentJoin(String memberId, short version) {
    rejoined = !memberId.isEmpty() && !awaitsMemberId;
    awaitsMemberId = memberId.isEmpty() && JoinGroupRequest.requiresKnownMemberId(version);
  }

  /** Whether it was a member of its group already when it last joined. */
  public boolean hasRejoined() {
    return rejoined;
  }

  public Redirection redirection() {
    return identity.library().redirection();
  }

  /** For operators only. Handlers go by {@linkplain #has traits}. */
  public String libraryName() {
    return identity.libraryName();
  }

  /** Why a leaving node waits for a {@link Trait#FRAGILE_PRODUCER}, and what helps. */
  public String advice() {
    return identity.library().advice();
  }

  public GroupClient.Kind groupKind() {
    return identity.groupKind();
  }

  public boolean has(Trait trait) {
    return identity.has(trait);
  }

  /** As given in ApiVersions, cut short and printable. So is the client id. */
  public String software() {
    return identity.software();
  }

  public String clientId() {
    return identity.clientId();
  }

  public boolean isPastHandshake() {
    return pastHandshake;
  }

  /** It has asked for more than a producer needs before its first batch. */
  public boolean hasDoneWork() {
    return doneWork;
  }

  public long servedAtMs() {
    return servedAtMs;
  }

  public @Nullable PartitionId lastProducedTo() {
    return lastProducedTo;
  }

  /** -1 until it has produced. */
  public short produceVersion() {
    return identity.produceVersion();
  }

  public boolean hasProducedWithoutHints() {
    return produceVersion() >= 0 && produceVersion() < FIRST_PRODUCE_WITH_HINTS;
  }

  public boolean hasProducedWithoutIdempotence() {
    return identity.hasProducedWithoutIdempotence();
  }

  public boolean isIdempotentProducer() {
    return produceVersion() >= 0 && !hasProducedWithoutIdempotence();
  }

  /**
   * Whether any retry, even after a refusal, can make this producer lose, repeat or reorder
   * messages. kafkajs and old Sarama can do so even with idempotence.
   */
  public boolean isHarmedByRetry() {
    return hasProducedWithoutIdempotence()
        || has(Trait.RETRIES_PARTLY)
        || has(Trait.BREAKS_AT_RETRY);
  }

  /**
   * Whether it can if it never hears what became of a batch. Such a producer waits out a stall or a
   * short cut: it is not closed, its batches are held, and the node that has them stays listed.
   */
  public boolean isHarmedByUnknownOutcome() {
    return isHarmedByRetry()
        || (has(Trait.RENUMBERS_UNANSWERED_BATCHES) && (produceVersion() >= 0 || transacts));
  }

  /** Whether it would take a close for what this answer says, and would not survive the answer. */
  public boolean needsCloseFor(ApiMessage response, short version) {
    return response instanceof TxnOffsetCommitResponseData offsets
        && transactsAsKafkaPython(version)
        && offsets.topics().stream()
            .flatMap(topic -> topic.partitions().stream())
            .anyMatch(
                it -> Errors.forCode(it.errorCode()).exception() instanceof RetriableException);
  }

  public boolean isMisdirected() {
    return misdirectedAtMs != NEVER;
  }

  public long misdirectedAtMs() {
    return misdirectedAtMs;
  }

  /** A batch was refused, to send its producer to another node. */
  public void refused(long nowMs) {
    refusedAtMs = nowMs;
  }

  public long refusedAtMs() {
    return refusedAtMs;
  }

  /** It has for some time known of the changes of leader that this node saw until then. */
  public long knowsLeadersUpToMs() {
    return knowsLeadersUpToMs;
  }

  public void knowsLeadersUpTo(long timeMs) {
    knowsLeadersUpToMs = Math.max(knowsLeadersUpToMs, timeMs);
  }

  public boolean knowsSuccessor() {
    return knowsSuccessor;
  }

  public boolean usesGroups() {
    return usesGroups;
  }

  public boolean isClassicMember() {
    return classicMember;
  }

  /** It keeps calling on groups, with no request whose refusal would send it on. */
  public boolean keepsToCoordinator() {
    return has(Trait.KEEPS_COORDINATOR) && adminCalls.keepsCallingCoordinator() && !followsRefusals;
  }

  /** It has looked up offsets here by cached leaders, and no fetch or batch will correct those. */
  public boolean keepsToLeader() {
    return !streams && !adminCalls.untoldTopics().isEmpty();
  }

  /** Whether a commit by this connection is known to be a reset, and not a consumer's. */
  public boolean isKnownAdmin() {
    return sentAdminRequest && has(Trait.COMMITS_LIKE_ADMIN);
  }

  /** It has committed, and has neither shown itself an admin client nor come back like one. */
  public boolean mayBeConsumer() {
    return commits.hasCommitted() && !isKnownAdmin() && !adminCalls.hasComeBack();
  }

  public AdminCalls adminCalls() {
    return adminCalls;
  }

  /** Only for a library that rejoins its group to follow a change. */
  public UncommittedPartitions uncommitted() {
    return uncommitted;
  }

  public CommitRhythm commits() {
    return commits;
  }

  public ClientUsage usage() {
    return usage;
  }
}
