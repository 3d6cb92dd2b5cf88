package dev.baton.kafka.clients;

import static dev.baton.kafka.clients.ClientLibrary.FRANZ_GO;
import static dev.baton.kafka.clients.ClientLibrary.FRANZ_GO_WITHOUT_ACKS;
import static dev.baton.kafka.clients.ClientLibrary.JAVA;
import static dev.baton.kafka.clients.ClientLibrary.KAFKAJS;
import static dev.baton.kafka.clients.ClientLibrary.KAFKA_PYTHON;
import static dev.baton.kafka.clients.ClientLibrary.LIBRDKAFKA;
import static dev.baton.kafka.clients.ClientLibrary.OLD_IDEMPOTENT_SARAMA;
import static dev.baton.kafka.clients.ClientLibrary.OLD_SARAMA;
import static dev.baton.kafka.clients.ClientLibrary.SARAMA;
import static dev.baton.kafka.clients.ClientLibrary.UNKNOWN;

import com.google.protobuf.ByteString;
import dev.baton.groups.routing.GroupClient;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Turns what a connection has sent into its client's traits. The evidence first picks a {@link
 * ClientLibrary}, and {@link #RULES} add what depends on a release, or can only be suspected. The
 * traits are worked out again only when there is new evidence.
 */
final class ClientIdentity {
  private record Rule(ClientLibrary library, Predicate<ClientIdentity> evidence, long traits) {}

  private static final List<Rule> RULES =
      List.of(
          rule(
              JAVA,
              it -> it.javaRelease == JavaRelease.BEFORE_4,
              Trait.NEVER_BOOTSTRAPS_AGAIN,
              Trait.VALIDATES_AT_EVERY_LEADER),
          rule(
              JAVA,
              it -> it.javaRelease != JavaRelease.BEFORE_4,
              Trait.OBEYS_REBOOTSTRAP,
              Trait.REMEMBERS_LEADERS),
          rule(JAVA, it -> it.javaRelease == JavaRelease.FROM_4_0, Trait.AWAITS_REMEMBERED_LEADERS),
          rule(KAFKA_PYTHON, ClientIdentity::isOldProducer, Trait.FRAGILE_PRODUCER),
          rule(
              KAFKAJS,
              it -> it.isOldProducer() || it.transactsLikeKafkajs,
              Trait.RETRIES_PARTLY,
              Trait.FRAGILE_PRODUCER),
          // A batch with a producer id does not show which library wrote it, so it may be kafkajs.
          rule(
              UNKNOWN,
              it ->
                  (it.isOldProducer() && !it.withoutIdempotence)
                      || (it.transactsLikeKafkajs && !it.hasOldSaramasVersions),
              Trait.RETRIES_PARTLY,
              Trait.FRAGILE_PRODUCER),
          // kafkajs sends ApiVersions v2 to its first node, and to others nothing before a batch.
          rule(
              UNKNOWN,
              it -> it.apiVersionsVersion < 0 || it.apiVersionsVersion == 2,
              Trait.DIALS_WITHIN_SEND),
          // kafka-python names itself on its first connection only.
          rule(
              UNKNOWN,
              it -> it.apiVersionsVersion < 0 && !it.hasOldSaramasVersions,
              Trait.HANGS_AT_OFFSETS_ERROR),
          mayBeFranzGo(UNKNOWN),
          mayBeFranzGo(KAFKA_PYTHON),
          rule(UNKNOWN, it -> it.apiVersionsVersion == 0, Trait.GREETS_IN_OLDEST_VERSION),
          // Too weak a sign of old Sarama to decide how a producer is sent on. These harm no other.
          rule(
              UNKNOWN,
              it -> it.hasOldSaramasVersions && it.produceVersion < 0,
              Trait.OVERLOOKS_CLOSE,
              Trait.FOLLOWS_BY_COMMITS));

  private static final Pattern SARAMA_46_TO_49 = Pattern.compile("v1\\.4[6-9]\\.");

  /** A wrapper's own version may come first. */
  private static final Pattern LIBRDKAFKA_1 = Pattern.compile("(.*rdkafka-)?1\\.\\d+\\.\\d+");

  private static final int MAX_TEXT_LENGTH = 60;

  private ClientLibrary library = UNKNOWN;
  private long traits;

  private JavaRelease javaRelease = JavaRelease.BEFORE_4;
  private String software = "";
  private String softwareVersion = "";
  private String clientId = "";
  private short apiVersionsVersion = -1;
  private boolean hadEarlierRequests;
  private boolean hasOldSaramasVersions;
  private boolean readsHints;
  private short produceVersion = -1;
  private boolean withoutIdempotence;
  private boolean hasShownBatch;
  private boolean transactsLikeKafkajs;

  ClientIdentity() {
    revise();
  }

  /** It has sent ApiVersions. */
  void introduced(
      String name, String version, @Nullable String id, short requestVersion, int correlationId) {
    hadEarlierRequests = correlationId > 1;
    software = KnownClient.printable(name, MAX_TEXT_LENGTH);
    softwareVersion = KnownClient.printable(version, MAX_TEXT_LENGTH);
    apiVersionsVersion = requestVersion;
    javaRelease =
        JavaRelease.claimedBy(softwareVersion)
            .atLeast(JavaRelease.provedBy(ApiKeys.API_VERSIONS, requestVersion));
    // An old Sarama may produce first.
    if (library != OLD_SARAMA && library != OLD_IDEMPOTENT_SARAMA) {
      library = ClientLibrary.named(name);
    }
    gaveClientId(id);
  }

  void gaveClientId(@Nullable String id) {
    clientId = id == null ? "" : KnownClient.printable(id, MAX_TEXT_LENGTH);
    if (library == UNKNOWN && id != null) {
      library = ClientLibrary.withClientId(id);
    }
    revise();
  }

  void sent(ApiKeys key, short version) {
    boolean oldSarama = apiVersionsVersion < 0 && ClientLibrary.isDefaultOfOldSarama(key, version);
    JavaRelease release = javaRelease.atLeast(JavaRelease.provedBy(key, version));
    boolean hints =
        (key == ApiKeys.PRODUCE && version >= ClientProfile.FIRST_PRODUCE_WITH_HINTS)
            || (key == ApiKeys.FETCH && version >= ClientProfile.FIRST_FETCH_WITH_HINTS);
    if ((oldSarama && !hasOldSaramasVersions) || release != javaRelease || (hints && !readsHints)) {
      readsHints |= hints;
      hasOldSaramasVersions |= oldSarama;
      javaRelease = release;
      revise();
    }
  }

  /**
   * kafkajs looks its coordinator up before each request, at any node that it knows, and never
   * repeats EndTxn. So a connection that has carried no batch needs the same care as one that has.
   */
  void sentTransactionRequest(ApiKeys key, short version) {
    if (!transactsLikeKafkajs && ClientLibrary.isTransactionVersionOfKafkajs(key, version)) {
      transactsLikeKafkajs = true;
      revise();
    }
  }

  void produced(short version, boolean idempotent) {
    if (version != produceVersion || !(idempotent || withoutIdempotence)) {
      produceVersion = version;
      withoutIdempotence |= !idempotent;
      revise();
    }
  }

  /** Only the first batch counts. */
  void wrote(ByteString batch, boolean answered) {
    if (hasShownBatch) {
      return;
    }
    hasShownBatch = !batch.isEmpty();
    if (library == UNKNOWN) {
      library =
          ClientLibrary.producing(batch.asReadOnlyByteBuffer(), produceVersion, apiVersionsVersion);
    }
    if (library == FRANZ_GO && !answered) {
      library = FRANZ_GO_WITHOUT_ACKS;
    }
    if (library == SARAMA && isOldSarama()) {
      library = withoutIdempotence ? OLD_SARAMA : OLD_IDEMPOTENT_SARAMA;
    } else if (library == SARAMA && ClientLibrary.isTransactional(batch)) {
      library = ClientLibrary.TRANSACTIONAL_SARAMA;
    }
    revise();
  }

  boolean has(Trait trait) {
    return (traits & trait.bit()) != 0;
  }

  ClientLibrary library() {
    return library;
  }

  /** As it names itself, or else as it was recognized. Empty if neither. */
  String libraryName() {
    return software.isEmpty() ? library.shownName() : software + " " + softwareVersion;
  }

  /**
   * librdkafka 1 has no admin call that commits, and numbers the requests to its coordinator across
   * connections.
   */
  GroupClient.Kind groupKind() {
    return library == LIBRDKAFKA
            && hadEarlierRequests
            && LIBRDKAFKA_1.matcher(softwareVersion).matches()
        ? GroupClient.Kind.RESUMES
        : library.groupKind();
  }

  String software() {
    return software;
  }

  String clientId() {
    return clientId;
  }

  short produceVersion() {
    return produceVersion;
  }

  boolean hasProducedWithoutIdempotence() {
    return withoutIdempotence;
  }

  private void revise() {
    traits = library.traits();
    for (int i = 0; i < RULES.size(); i++) {
      Rule rule = RULES.get(i);
      if (rule.library() == library && rule.evidence().test(this)) {
        traits |= rule.traits();
      }
    }
  }

  /** The version that it gives may be its application's, or none, so it cannot prove it new. */
  private boolean isOldSarama() {
    return software.isEmpty()
        || produceVersion > ClientLibrary.PRODUCE_OFFERED_TO_SARAMA
        || SARAMA_46_TO_49.matcher(softwareVersion).lookingAt();
  }

  /** It has produced as kafkajs and kafka-python 2.0 do. */
  private boolean isOldProducer() {
    return produceVersion >= 0 && produceVersion < ClientLibrary.FIRST_RECENT_PRODUCE;
  }

  /** It greets only on its first connection to a node. These traits harm no other library. */
  private static Rule mayBeFranzGo(ClientLibrary takenFor) {
    return rule(
        takenFor,
        it -> it.apiVersionsVersion < 0 && it.readsHints,
        Trait.CLOSES_UNHINTED_BROKERS,
        Trait.RETRIES_SLOWLY_UNHINTED);
  }

  private static Rule rule(
      ClientLibrary library, Predicate<ClientIdentity> evidence, Trait... traits) {
    return new Rule(library, evidence, Trait.bitsOf(traits));
  }
}
