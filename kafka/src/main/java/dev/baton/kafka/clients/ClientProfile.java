package dev.baton.kafka.clients;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.routing.GroupClient;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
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

  /** Old Sarama's traits that do another library no harm. */
  private static final Set<ClientLibrary.Trait> SAFE_TO_SUSPECT =
      Set.of(ClientLibrary.Trait.OVERLOOKS_CLOSE, ClientLibrary.Trait.FOLLOWS_BY_COMMITS);

  private static final Pattern SARAMA_46_TO_49 = Pattern.compile("v1\\.4[6-9]\\.");

  /** A wrapper's own version may come first. */
  private static final Pattern LIBRDKAFKA_1 = Pattern.compile("(.*rdkafka-)?1\\.\\d+\\.\\d+");

  private static final int MAX_TEXT_LENGTH = 60;
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

  private final CommitRhythm commits = new CommitRhythm();
  private final AdminCalls adminCalls = new AdminCalls();
  private final UncommittedPartitions uncommitted = new UncommittedPartitions();
  private ClientLibrary library = ClientLibrary.UNKNOWN;
  private JavaRelease javaRelease = JavaRelease.BEFORE_4;
  private String software = "";
  private String softwareVersion = "";
  private String clientId = "";
  private short apiVersionsVersion = -1;
  private boolean hadEarlierRequests;
  private boolean pastHandshake;
  private boolean mayBeOldSarama;
  private boolean doneWork;
  private boolean streams;
  private boolean sentAdminRequest;
  private int roundTripMs = Integer.MAX_VALUE;

  private long servedAtMs = NEVER;
  private long keptAtMs = NEVER;
  private @Nullable PartitionId lastProducedTo;
  private short produceVersion = -1;
  private boolean producedWithoutIdempotence;
  private boolean producedWithoutAcks;
  private boolean recognized;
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

  /** It has sent ApiVersions. */
  public void introduced(
      String name, String version, @Nullable String id, short requestVersion, int correlationId) {
    hadEarlierRequests = correlationId > 1;
    software = printable(name);
    softwareVersion = printable(version);
    apiVersionsVersion = requestVersion;
    javaRelease =
        JavaRelease.claimedBy(softwareVersion)
            .atLeast(JavaRelease.provedBy(ApiKeys.API_VERSIONS, requestVersion));
    // An old Sarama may produce first.
    if (library != ClientLibrary.OLD_SARAMA && library != ClientLibrary.OLD_IDEMPOTENT_SARAMA) {
      library = ClientLibrary.named(name);
    }
    identify(id);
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
    mayBeOldSarama |= apiVersionsVersion < 0 && ClientLibrary.isDefaultOfOldSarama(key, version);
    javaRelease = javaRelease.atLeast(JavaRelease.provedBy(key, version));
    streams |= key == ApiKeys.FETCH || key == ApiKeys.PRODUCE;
    sentAdminRequest |= NEVER_TO_CONSUMERS_COORDINATOR.contains(key);
    if (!doneWork) {
      doneWork = !SETTING_UP.contains(key);
    }
    if (!pastHandshake) {
      pastHandshake = true;
      identify(id);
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

  public long keptAtMs() {
    return keptAtMs;
  }

  public void produced(PartitionId partition, short version, boolean idempotent) {
    lastProducedTo = partition;
    produceVersion = version;
    producedWithoutIdempotence |= !idempotent;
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
    if (recognized) {
      return;
    }
    recognized = !batch.isEmpty();
    if (library == ClientLibrary.UNKNOWN) {
      library =
          ClientLibrary.producing(batch.asReadOnlyByteBuffer(), produceVersion, apiVersionsVersion);
    }
    if (library == ClientLibrary.FRANZ_GO && !answered) {
      library = ClientLibrary.FRANZ_GO_WITHOUT_ACKS;
    }
    if (library == ClientLibrary.SARAMA && isOldSarama()) {
      library =
          isIdempotentProducer() ? ClientLibrary.OLD_IDEMPOTENT_SARAMA : ClientLibrary.OLD_SARAMA;
    }
  }

  /** The version that it gives may be its application's, or none, so it cannot prove it new. */
  private boolean isOldSarama() {
    return software.isEmpty()
        || produceVersion > ClientLibrary.PRODUCE_OFFERED_TO_SARAMA
        || SARAMA_46_TO_49.matcher(softwareVersion).lookingAt();
  }

  /** It has refreshed its metadata here, while this node led nothing. */
  public void toldOfVacancy(long nowMs) {
    toldOfVacancyAtMs = nowMs;
  }

  public long toldOfVacancyAtMs() {
    return toldOfVacancyAtMs;
  }

  /** It has produced as kafkajs and kafka-python 2.0 do. */
  public boolean isOldProducer() {
    return produceVersion >= 0 && produceVersion < ClientLibrary.FIRST_RECENT_PRODUCE;
  }

  /** With a client id of its own, it shows by the oldest ApiVersions, once it has fetched. */
  public boolean mayBeKafkaGo() {
    return library == ClientLibrary.KAFKA_GO
        || (library == ClientLibrary.UNKNOWN && apiVersionsVersion == 0);
  }

  /** kafkajs asks only its first node for versions, so it shows nothing else before it sends. */
  public boolean mayBeKafkajsBeforeItsFirstSend() {
    return !doneWork
        && (library == ClientLibrary.KAFKAJS
            || (library == ClientLibrary.UNKNOWN && apiVersionsVersion < 0));
  }

  /** A batch with a producer id does not show which library wrote it. */
  public boolean mayBeKafkajsProducer() {
    return isOldProducer()
        && (library == ClientLibrary.KAFKAJS
            || (library == ClientLibrary.UNKNOWN && isIdempotentProducer()));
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
        if (has(ClientLibrary.Trait.COMMITS_LIKE_ADMIN)) {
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

  /** From version 4 a newcomer joins twice, the second time with the id that it was given. */
  public void sentJoin(String memberId, short version) {
    rejoined = !memberId.isEmpty() && !awaitsMemberId;
    awaitsMemberId = memberId.isEmpty() && JoinGroupRequest.requiresKnownMemberId(version);
  }

  /** Whether it was a member of its group already when it last joined. */
  public boolean hasRejoined() {
    return rejoined;
  }

  public ClientLibrary library() {
    return library;
  }

  /**
   * librdkafka 1 has no admin call that commits, and numbers the requests to its coordinator across
   * connections.
   */
  public GroupClient.Kind groupKind() {
    return library == ClientLibrary.LIBRDKAFKA
            && hadEarlierRequests
            && LIBRDKAFKA_1.matcher(softwareVersion).matches()
        ? GroupClient.Kind.RESUMES
        : library.groupKind();
  }

  public boolean has(ClientLibrary.Trait trait) {
    // Too weak a sign to decide how a producer is sent on.
    boolean suspected = mayBeOldSarama && library == ClientLibrary.UNKNOWN && produceVersion < 0;
    return library.has(trait) || (suspected && SAFE_TO_SUSPECT.contains(trait));
  }

  /** As given in ApiVersions, cut short and printable. So are the version and the client id. */
  public String software() {
    return software;
  }

  public String softwareVersion() {
    return softwareVersion;
  }

  public String clientId() {
    return clientId;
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
    return produceVersion;
  }

  public boolean hasProducedWithoutHints() {
    return produceVersion >= 0 && produceVersion < FIRST_PRODUCE_WITH_HINTS;
  }

  public boolean hasProducedWithoutIdempotence() {
    return producedWithoutIdempotence;
  }

  public boolean isIdempotentProducer() {
    return produceVersion >= 0 && !producedWithoutIdempotence;
  }

  /** Whether {@code REBOOTSTRAP_REQUIRED} in Metadata makes it close its connections. */
  public boolean obeysRebootstrap() {
    return isJava4OrLater();
  }

  /** Whether, by default, it is lost for good once the brokers that it knows are gone. */
  public boolean neverBootstrapsAgain() {
    return library == ClientLibrary.JAVA && !isJava4OrLater();
  }

  /** Whether its admin calls go to a partition's former leader until that one refuses them. */
  public boolean remembersLeaders() {
    return isJava4OrLater();
  }

  /** Whether such a call waits for that leader to be listed, even if it has gone for good. */
  public boolean awaitsRememberedLeaders() {
    return library == ClientLibrary.JAVA && javaRelease == JavaRelease.FROM_4_0;
  }

  private boolean isJava4OrLater() {
    return library == ClientLibrary.JAVA && javaRelease != JavaRelease.BEFORE_4;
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
    return has(ClientLibrary.Trait.KEEPS_COORDINATOR)
        && adminCalls.keepsCallingCoordinator()
        && !followsRefusals;
  }

  /** It has looked up offsets here by cached leaders, and no fetch or batch will correct those. */
  public boolean keepsToLeader() {
    return !streams && !adminCalls.untoldTopics().isEmpty();
  }

  /** Whether a commit by this connection is known to be a reset, and not a consumer's. */
  public boolean isKnownAdmin() {
    return sentAdminRequest && has(ClientLibrary.Trait.COMMITS_LIKE_ADMIN);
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

  private void identify(@Nullable String id) {
    clientId = id == null ? "" : printable(id);
    if (library == ClientLibrary.UNKNOWN && id != null) {
      library = ClientLibrary.withClientId(id);
    }
  }

  /** A client's text, made fit to keep and to print. */
  private static String printable(String text) {
    return UNPRINTABLE
        .matcher(text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)))
        .replaceAll("?");
  }
}
