package dev.baton.kafka.clients;

import static dev.baton.kafka.clients.ClientLibrary.Trait.ADMIN_CREATES_NO_TOPICS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.ASKS_ONLY_BOOTSTRAP;
import static dev.baton.kafka.clients.ClientLibrary.Trait.AWAITS_FORMER_COORDINATOR;
import static dev.baton.kafka.clients.ClientLibrary.Trait.AWAITS_VERSIONS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.BREAKS_AT_RETRY;
import static dev.baton.kafka.clients.ClientLibrary.Trait.CLOSES_UNHINTED_BROKERS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.COMMITS_LIKE_ADMIN;
import static dev.baton.kafka.clients.ClientLibrary.Trait.COUNTS_ALL_REQUESTS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.DIALS_WITHIN_SEND;
import static dev.baton.kafka.clients.ClientLibrary.Trait.DIES_OUT_OF_SEQUENCE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.DROPS_READDRESSED_BROKERS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.DROPS_UNLISTED_BROKERS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.FETCHES_PAST_SILENT_BROKER;
import static dev.baton.kafka.clients.ClientLibrary.Trait.FOLLOWS_AT_REFRESH;
import static dev.baton.kafka.clients.ClientLibrary.Trait.FOLLOWS_BY_COMMITS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.FRAGILE_COMMITS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.FRAGILE_PRODUCER;
import static dev.baton.kafka.clients.ClientLibrary.Trait.GREETS_IN_OLDEST_VERSION;
import static dev.baton.kafka.clients.ClientLibrary.Trait.HANGS_AT_OFFSETS_ERROR;
import static dev.baton.kafka.clients.ClientLibrary.Trait.HANGS_IF_VALIDATOR_LEAVES;
import static dev.baton.kafka.clients.ClientLibrary.Trait.HANGS_IN_LOGIN;
import static dev.baton.kafka.clients.ClientLibrary.Trait.KEEPS_COORDINATOR;
import static dev.baton.kafka.clients.ClientLibrary.Trait.KEEPS_COORDINATORS_ADDRESS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.KEEPS_EPOCH_OF_DELETED_TOPIC;
import static dev.baton.kafka.clients.ClientLibrary.Trait.KEEPS_LEADERS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.KEEPS_NO_OFFSET;
import static dev.baton.kafka.clients.ClientLibrary.Trait.KEEPS_UNLISTED_BROKERS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.LEAVES_GAPS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.NUMBERS_RECORDS_ONCE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.OVERLOOKS_CLOSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.OVERTAKES_ITSELF;
import static dev.baton.kafka.clients.ClientLibrary.Trait.PIPELINES_COMMITS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RACES_WITH_VALIDATION;
import static dev.baton.kafka.clients.ClientLibrary.Trait.READS_ON_WHILE_VALIDATING;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REFRESHES_BEFORE_SENDING;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REFRESHES_ON_CLOSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REJOINS_AT_NEW_RACKS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REJOINS_AT_REFRESHED_RACKS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REJOINS_TO_FOLLOW;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RENUMBERS_IN_FLIGHT;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RENUMBERS_UNANSWERED_BATCHES;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RETRIES_BY_FIRST_PARTITION;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RETRIES_IN_REVERSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RETRIES_LOOKUPS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.RETRIES_SLOWLY_UNHINTED;
import static dev.baton.kafka.clients.ClientLibrary.Trait.REUSES_COORDINATOR_CONNECTION;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SENDS_PARTITIONS_APART;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SHOWS_AGE_BY_PRODUCE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SKIPS_SEQUENCES;
import static dev.baton.kafka.clients.ClientLibrary.Trait.STALLS_AT_GROUP_ERROR;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SURVIVES_CLOSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SURVIVES_CLOSE_IN_PAUSE;
import static dev.baton.kafka.clients.ClientLibrary.Trait.SURVIVES_CLOSE_OF_READS;
import static dev.baton.kafka.clients.ClientLibrary.Trait.UNRECOGNIZED;
import static dev.baton.kafka.clients.ClientLibrary.Trait.UNTESTED;
import static dev.baton.kafka.clients.ClientLibrary.Trait.VALIDATES_POSITIONS;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Invariants;
import dev.baton.groups.routing.GroupClient;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.protocol.ApiKeys;

/** The traits of each client library, and the signs by which {@link ClientIdentity} knows it. */
public enum ClientLibrary {
  JAVA(
      Redirection.THROTTLE,
      ADMIN_CREATES_NO_TOPICS,
      OVERTAKES_ITSELF,
      RETRIES_IN_REVERSE,
      COUNTS_ALL_REQUESTS,
      AWAITS_VERSIONS,
      KEEPS_NO_OFFSET,
      SURVIVES_CLOSE,
      NUMBERS_RECORDS_ONCE,
      REFRESHES_ON_CLOSE,
      RETRIES_LOOKUPS,
      VALIDATES_POSITIONS,
      RACES_WITH_VALIDATION,
      REJOINS_AT_NEW_RACKS,
      RENUMBERS_IN_FLIGHT,
      KEEPS_UNLISTED_BROKERS,
      FRAGILE_COMMITS,
      PIPELINES_COMMITS,
      REUSES_COORDINATOR_CONNECTION,
      FETCHES_PAST_SILENT_BROKER),
  LIBRDKAFKA(
      Redirection.CLOSE,
      OVERTAKES_ITSELF,
      SENDS_PARTITIONS_APART,
      STALLS_AT_GROUP_ERROR,
      SURVIVES_CLOSE,
      NUMBERS_RECORDS_ONCE,
      REFRESHES_ON_CLOSE,
      VALIDATES_POSITIONS,
      READS_ON_WHILE_VALIDATING,
      REJOINS_AT_REFRESHED_RACKS,
      HANGS_IF_VALIDATOR_LEAVES,
      KEEPS_EPOCH_OF_DELETED_TOPIC,
      KEEPS_COORDINATOR,
      KEEPS_LEADERS,
      COMMITS_LIKE_ADMIN,
      LEAVES_GAPS,
      DIES_OUT_OF_SEQUENCE,
      RENUMBERS_UNANSWERED_BATCHES,
      PIPELINES_COMMITS,
      FETCHES_PAST_SILENT_BROKER,
      DROPS_UNLISTED_BROKERS,
      KEEPS_COORDINATORS_ADDRESS,
      DROPS_READDRESSED_BROKERS,
      AWAITS_FORMER_COORDINATOR),
  KAFKA_PYTHON(
      Redirection.LONG_THROTTLE,
      OVERTAKES_ITSELF,
      KEEPS_NO_OFFSET,
      SURVIVES_CLOSE_IN_PAUSE,
      PIPELINES_COMMITS,
      REUSES_COORDINATOR_CONNECTION,
      HANGS_AT_OFFSETS_ERROR,
      HANGS_IN_LOGIN),

  /** It has one batch of a partition in flight, and refreshes as soon as it reads a close. */
  AIOKAFKA(Redirection.REFUSE, KEEPS_NO_OFFSET, SURVIVES_CLOSE),
  KAFKAJS(
      Redirection.NONE,
      KEEPS_NO_OFFSET,
      FOLLOWS_AT_REFRESH,
      REFRESHES_BEFORE_SENDING,
      DIALS_WITHIN_SEND,
      REJOINS_TO_FOLLOW),
  FRANZ_GO(
      Redirection.REFUSE,
      CLOSES_UNHINTED_BROKERS,
      RETRIES_SLOWLY_UNHINTED,
      SURVIVES_CLOSE,
      RETRIES_LOOKUPS,
      VALIDATES_POSITIONS,
      REUSES_COORDINATOR_CONNECTION,
      RETRIES_BY_FIRST_PARTITION),

  /** After a close it dials the same node again, and it soon stops reading from the connection. */
  FRANZ_GO_WITHOUT_ACKS(Redirection.NONE, FOLLOWS_AT_REFRESH, FRAGILE_PRODUCER, OVERLOOKS_CLOSE),
  SARAMA(
      Redirection.REFUSE,
      SHOWS_AGE_BY_PRODUCE,
      RETRIES_LOOKUPS,
      FOLLOWS_BY_COMMITS,
      REJOINS_TO_FOLLOW,
      OVERLOOKS_CLOSE,
      SKIPS_SEQUENCES),

  /**
   * Messages that queue behind a retried batch are sent only once a further one comes. A
   * transaction awaits them first, and so hangs for good.
   */
  TRANSACTIONAL_SARAMA(
      Redirection.REFUSE_IN_LULL,
      FRAGILE_PRODUCER,
      BREAKS_AT_RETRY,
      RETRIES_LOOKUPS,
      FOLLOWS_BY_COMMITS,
      REJOINS_TO_FOLLOW,
      OVERLOOKS_CLOSE,
      SKIPS_SEQUENCES),

  /** Before 1.50. It retries a batch ahead of those in flight, and then sends newer ones first. */
  OLD_SARAMA(
      Redirection.REFUSE_IN_LULL,
      FRAGILE_PRODUCER,
      RETRIES_LOOKUPS,
      FOLLOWS_BY_COMMITS,
      REJOINS_TO_FOLLOW,
      OVERLOOKS_CLOSE),

  /** The same with idempotence. */
  OLD_IDEMPOTENT_SARAMA(
      Redirection.NONE,
      FRAGILE_PRODUCER,
      BREAKS_AT_RETRY,
      FOLLOWS_BY_COMMITS,
      REJOINS_TO_FOLLOW,
      OVERLOOKS_CLOSE,
      SKIPS_SEQUENCES),
  KAFKA_GO(
      Redirection.NONE,
      FOLLOWS_AT_REFRESH,
      GREETS_IN_OLDEST_VERSION,
      ASKS_ONLY_BOOTSTRAP,
      REJOINS_TO_FOLLOW,
      OVERLOOKS_CLOSE),

  /** Any other that names itself. */
  NAMED(
      Redirection.NONE,
      UNTESTED,
      OVERTAKES_ITSELF,
      SURVIVES_CLOSE_OF_READS,
      KEEPS_COORDINATOR,
      PIPELINES_COMMITS),

  /** Any other. It may be kafkajs, and is treated with the same care. */
  UNKNOWN(Redirection.NONE, UNTESTED, UNRECOGNIZED, REJOINS_TO_FOLLOW);

  /**
   * How a producer is sent to a new leader, unless it is idempotent and takes hints. Each way is
   * the quickest in which that library neither loses, repeats nor reorders a batch.
   */
  public enum Redirection {
    /** It retries a refused batch in order. */
    REFUSE,

    /** It does so only if it has no other batch on its way. */
    REFUSE_IN_LULL,

    /** It requeues unanswered batches in reverse, so it is closed only while it is throttled. */
    THROTTLE,

    /**
     * It also drops an answer that it reads together with the close, so that comes much later.
     * Without idempotence it is prompted to close the connection itself.
     */
    LONG_THROTTLE,

    /** It may ignore a throttle, and is then closed behind its last answer. */
    CLOSE,

    /** It is forwarded until it refreshes its metadata by itself. */
    NONE
  }

  /** Ways in which libraries differ. */
  public enum Trait {
    /** It repeats a request that crosses a close, and loses nothing by it. */
    SURVIVES_CLOSE,

    /** The close of an idle connection makes it refresh its metadata. */
    REFRESHES_ON_CLOSE,

    /**
     * It notices a close only at its next request, however late, and can report that as an error.
     */
    OVERLOOKS_CLOSE,

    /** At a new leader epoch its consumer asks where its last one ended, and goes back there. */
    VALIDATES_POSITIONS,

    /**
     * It may compare an epoch's end with a position that a fetch has advanced since it asked. It
     * then goes back, and delivers those records twice.
     */
    READS_ON_WHILE_VALIDATING,

    /** It can deadlock if the broker that it has asked leaves Metadata before it answers. */
    HANGS_IF_VALIDATOR_LEAVES,

    /** Its KIP-848 consumer throws if that begins while it decodes the partition's records. */
    RACES_WITH_VALIDATION,

    /**
     * It ignores a recreated topic's lower epochs. Told that its own has no end, it logs a reset,
     * but stays where it is if it once started from the offset to which it resets.
     */
    KEEPS_EPOCH_OF_DELETED_TOPIC,

    /** With {@code client.rack}, its classic group rebalances when a partition's racks change. */
    REJOINS_AT_NEW_RACKS,

    /** The same, at its next periodic refresh. Its producer, and a leader hint, use no rack. */
    REJOINS_AT_REFRESHED_RACKS,

    /** It takes a refused ListOffsets to the new leader, and not to the application. */
    RETRIES_LOOKUPS,

    /**
     * It takes the addresses that come with a leader hint for all brokers, closes the others, and
     * sends again what was in flight there.
     */
    CLOSES_UNHINTED_BROKERS,

    /** Without a leader hint it retries a batch only after a refresh, which can be 5 s away. */
    RETRIES_SLOWLY_UNHINTED,

    /** It keeps its connection to a broker that has left Metadata. */
    KEEPS_UNLISTED_BROKERS,

    /** Its admin client looks a coordinator up again only when it fails to connect to it. */
    KEEPS_COORDINATOR,

    /**
     * Its admin client caches leaders, and after a close asks for brokers only. But it takes in any
     * topic that the answer has.
     */
    KEEPS_LEADERS,

    /**
     * Its admin client sends the same commit as a consumer that is no member, and takes a refusal
     * as final. The consumer looks its coordinator up after a close.
     */
    COMMITS_LIKE_ADMIN,

    /** It never gives new records the sequences of stored ones, even after a failed send. */
    NUMBERS_RECORDS_ONCE,

    /**
     * A failed send starts a new epoch, in which the messages that it has queued keep their old
     * sequences. Each of those fails too, so it recovers only if none has queued meanwhile.
     */
    SKIPS_SEQUENCES,

    /** Two failed batches can leave a gap in its new epoch, which it closes only when told. */
    LEAVES_GAPS,

    /**
     * After a failed send or an abort, it renumbers the batches of all its partitions, also those
     * that were stored and whose answers it lacks.
     */
    RENUMBERS_UNANSWERED_BATCHES,
    /**
     * OUT_OF_ORDER_SEQUENCE_NUMBER for its oldest batch ends its producer. At UNKNOWN_PRODUCER_ID
     * it aborts, and starts a new epoch.
     */
    DIES_OUT_OF_SEQUENCE,

    /**
     * Outside transactions, a failed send starts a new epoch for its partition's batches in flight.
     * One that is then stored under its old numbers leaves a gap, which it closes only when told.
     */
    RENUMBERS_IN_FLIGHT,
    /** Any error in the answer to TxnOffsetCommit hangs it for good. After a close it retries. */
    HANGS_AT_OFFSETS_ERROR,
    /** It dials its coordinator at the same address until it is given one with another id. */
    KEEPS_COORDINATORS_ADDRESS,
    /** A leader's change of address ends its connection there, and doubles its backoff. */
    DROPS_READDRESSED_BROKERS,
    /** One of its threads can take a login's answer, for which another waits until the close. */
    HANGS_IN_LOGIN,

    /** It keeps its connection to a former coordinator, and uses it if its group comes back. */
    REUSES_COORDINATOR_CONNECTION,

    /** It repeats a commit only if the first partition has a coordinator's error. */
    RETRIES_BY_FIRST_PARTITION,

    /** It sends a commit without waiting for the answer to the last. */
    PIPELINES_COMMITS,

    /** A classic member whose heartbeat is refused fails the commits that it has sent since. */
    FRAGILE_COMMITS,

    /** A refused commit only makes it look its coordinator up, and its heartbeats go there too. */
    FOLLOWS_BY_COMMITS,

    /** A refused heartbeat or fetch can make it rejoin its group, and forget its positions. */
    REJOINS_TO_FOLLOW,

    /** After a refresh, its consumer turns to new leaders while a fetch to the old one hangs. */
    FETCHES_PAST_SILENT_BROKER,

    /** Its producer sends again what it had in flight to a broker that has left Metadata. */
    DROPS_UNLISTED_BROKERS,
    /**
     * If the node that its producer takes for a group's coordinator has left Metadata, it waits in
     * {@code send_offsets_to_transaction} until one of its connections opens or closes.
     */
    AWAITS_FORMER_COORDINATOR,
    /** Its producer turns to a new leader with batches in flight to the old one. */
    OVERTAKES_ITSELF,
    /**
     * Without idempotence, it repeats the batches that a close has failed unchanged, last first.
     */
    RETRIES_IN_REVERSE,
    /** Its correlation ids rise across all its connections, and so show what it has sent first. */
    COUNTS_ALL_REQUESTS,
    /**
     * Its producer sends each partition in a request of its own, and refreshes all leaders at once.
     */
    SENDS_PARTITIONS_APART,
    /** It sends nothing until it has the versions, so its handshake shows its round trip. */
    AWAITS_VERSIONS,
    /** It reports a base offset of -1 as it is, and adds no record's place in the batch to it. */
    KEEPS_NO_OFFSET,
    /** After a group's error in OffsetFetch, its consumer may never ask again. */
    STALLS_AT_GROUP_ERROR,
    /** Its producer watches its socket while it is throttled, and loses nothing by a close then. */
    SURVIVES_CLOSE_IN_PAUSE,
    /** Whatever else it does, a connection that has not produced has nothing to lose but a read. */
    SURVIVES_CLOSE_OF_READS,
    /** Any retry can stop it for good. */
    BREAKS_AT_RETRY,
    /**
     * Its producer turns to a new leader at its own metadata refresh, within 5 minutes by default.
     */
    FOLLOWS_AT_REFRESH,
    /** After a long silence, its producer refreshes its metadata before it sends. */
    REFRESHES_BEFORE_SENDING,
    /**
     * Its retry skips each broker that has answered part of the send, and it never starts a new
     * producer epoch.
     */
    RETRIES_PARTLY,
    /** It dials a node in the middle of a send, and retries the whole send if that fails. */
    DIALS_WITHIN_SEND,
    /** It sends ApiVersions v0, as only kafka-go and aiokafka do. */
    GREETS_IN_OLDEST_VERSION,
    /** It asks only its configured addresses for leaders. */
    ASKS_ONLY_BOOTSTRAP,
    /** No answer is sure to send its producer on, and that suffers if its node just goes. */
    FRAGILE_PRODUCER,
    /** REBOOTSTRAP_REQUIRED in Metadata makes it close its connections. */
    OBEYS_REBOOTSTRAP,
    /** By default, it is lost for good once the brokers that it knows are gone. */
    NEVER_BOOTSTRAPS_AGAIN,
    /** Its admin calls go to a partition's former leader until that one refuses them. */
    REMEMBERS_LEADERS,
    /** Such a call waits for that leader to be listed, even if it has gone for good. */
    AWAITS_REMEMBERED_LEADERS,
    /** Metadata shows it all leader epochs, so each new leader makes its consumer validate. */
    VALIDATES_AT_EVERY_LEADER,
    /** Only its old releases send a later Produce than they were offered. */
    SHOWS_AGE_BY_PRODUCE,
    /** Nothing is known of how it takes a close that crosses a send. */
    UNTESTED,
    /** Its Metadata requests allow new topics only if they are a producer's or a consumer's. */
    ADMIN_CREATES_NO_TOPICS,
    /** It has shown no library at all. */
    UNRECOGNIZED;

    @SuppressWarnings("EnumOrdinal") // The bits never leave the process.
    long bit() {
      return 1L << ordinal();
    }

    static long bitsOf(Trait... traits) {
      Invariants.check(values().length <= Long.SIZE, "a long holds all traits");
      return Arrays.stream(traits).mapToLong(Trait::bit).reduce(0, (a, b) -> a | b);
    }
  }

  /** kafkajs and kafka-python 2.0 stop at v7. */
  static final short FIRST_RECENT_PRODUCE = 8;

  /**
   * The highest Produce that Sarama is offered. Nothing else tells its versions apart: up to 1.45
   * it ignores the offer, and names itself only if it is set to send v7, which has the same layout.
   */
  public static final short PRODUCE_OFFERED_TO_SARAMA = 6;

  private static final int LOW_ATTRIBUTES_POSITION = 22;
  private static final int TRANSACTIONAL_BIT = 0x10;
  private static final int PRODUCER_ID_POSITION = 43;
  private static final int PRODUCER_EPOCH_POSITION = 51;
  private static final int SEQUENCE_POSITION = 53;

  private final Redirection redirection;
  private final long traits;

  ClientLibrary(Redirection redirection, Trait... traits) {
    this.redirection = redirection;
    this.traits = Trait.bitsOf(traits);
  }

  GroupClient.Kind groupKind() {
    return switch (this) {
      case JAVA -> GroupClient.Kind.JAVA;
      // Not kafkajs, which retries each commit by itself, after any newer ones.
      case SARAMA, TRANSACTIONAL_SARAMA, OLD_SARAMA, OLD_IDEMPOTENT_SARAMA, KAFKA_GO ->
          GroupClient.Kind.KEEPS_ORDER;
      default ->
          (traits & PIPELINES_COMMITS.bit()) != 0
              ? GroupClient.Kind.PIPELINES
              : GroupClient.Kind.AWAITS_ANSWERS;
    };
  }

  Redirection redirection() {
    return redirection;
  }

  long traits() {
    return traits;
  }

  /** For one that gives no name. */
  String shownName() {
    return switch (this) {
      case KAFKA_PYTHON -> "kafka-python";
      case AIOKAFKA -> "aiokafka";
      case KAFKAJS -> "kafkajs";
      case SARAMA, TRANSACTIONAL_SARAMA, OLD_SARAMA, OLD_IDEMPOTENT_SARAMA -> "sarama";
      case KAFKA_GO -> "kafka-go";
      default -> "";
    };
  }

  /** Why a leaving node waits for its {@link Trait#FRAGILE_PRODUCER}, and what helps. */
  String advice() {
    return switch (this) {
      case KAFKAJS ->
          "is a kafkajs producer, which a close can make lose messages: restart it, or wait for its"
              + " own metadata refresh, by default every 5 minutes";
      case OLD_IDEMPOTENT_SARAMA ->
          "is an idempotent producer of an old Sarama, which never follows, and whose sends can"
              + " fail for good after a close: restart it, as the node waits only 6 minutes";
      case TRANSACTIONAL_SARAMA ->
          "is a transactional producer of Sarama, which can hang when it is sent on: restart it, or it"
              + " is sent on at a drain or retire";
      case OLD_SARAMA ->
          "is a producer of an old Sarama, which follows only in a lull, and whose sends a close"
              + " can reorder: pause or restart it, as the node waits only 6 minutes";
      case FRANZ_GO_WITHOUT_ACKS ->
          "is a franz-go producer without acknowledgements, which nothing can send on: restart it,"
              + " or wait for its own metadata refresh, by default every 5 minutes";
      case KAFKA_PYTHON ->
          "is a producer of an old kafka-python, whose sends a close can fail: restart it, or wait"
              + " for its own metadata refresh, by default every 5 minutes";
      default ->
          "is a producer that does not name its library, so a close may be unsafe: restart it, or"
              + " the node waits up to 6 minutes for it to follow";
    };
  }

  /** By the name that it gives in ApiVersions. */
  static ClientLibrary named(String software) {
    return switch (software) {
      case "" -> UNKNOWN;
      case "apache-kafka-java" -> JAVA;
      case "kafka-python" -> KAFKA_PYTHON;
      case "kgo" -> FRANZ_GO;
      case "sarama" -> SARAMA;
      default ->
          software.contains("rdkafka") || software.startsWith("confluent-kafka-")
              ? LIBRDKAFKA
              : NAMED;
    };
  }

  /** By its default client id, for a library that gives no name. */
  static ClientLibrary withClientId(String id) {
    if (id.startsWith("kafka-python-")) {
      return KAFKA_PYTHON;
    }
    if (id.endsWith("(github.com/segmentio/kafka-go)")) {
      return KAFKA_GO;
    }
    return id.equals("sarama") ? SARAMA : id.equals("kafkajs") ? KAFKAJS : UNKNOWN;
  }

  /**
   * Sarama 1.45 asks for no versions, and speaks those of Kafka 2.1 unless it is told otherwise.
   */
  static boolean isDefaultOfOldSarama(ApiKeys key, short version) {
    return switch (key) {
      case METADATA -> version == 7;
      case FETCH -> version == 10;
      case LIST_OFFSETS -> version == 4;
      case JOIN_GROUP -> version == 3;
      case HEARTBEAT -> version == 2;
      default -> false;
    };
  }

  static boolean isTransactional(ByteString batch) {
    return batch.size() > LOW_ATTRIBUTES_POSITION
        && (batch.byteAt(LOW_ATTRIBUTES_POSITION) & TRANSACTIONAL_BIT) != 0;
  }

  static boolean isTransactionVersionOfKafkajs(ApiKeys key, short version) {
    return switch (key) {
      case FIND_COORDINATOR -> version == 2;
      case INIT_PRODUCER_ID,
          ADD_PARTITIONS_TO_TXN,
          ADD_OFFSETS_TO_TXN,
          TXN_OFFSET_COMMIT,
          END_TXN ->
          version == 1;
      default -> false;
    };
  }

  /**
   * By how it produces, for a library that has shown nothing else. A batch without a producer id
   * should have -1 for both its epoch and its sequence, and three libraries leave zeros there.
   *
   * @param batch as it was sent, or empty
   * @param apiVersionsVersion of the connection's ApiVersions, or -1 if it sent none
   */
  static ClientLibrary producing(ByteBuffer batch, short version, short apiVersionsVersion) {
    int start = batch.position();
    if (batch.remaining() >= SEQUENCE_POSITION + Integer.BYTES
        && batch.getLong(start + PRODUCER_ID_POSITION) == -1
        && batch.getInt(start + SEQUENCE_POSITION) == 0) {
      if (batch.getShort(start + PRODUCER_EPOCH_POSITION) == 0) {
        return KAFKAJS;
      }
      // Sarama asks for versions only where it gives its name too.
      return apiVersionsVersion == 0 ? AIOKAFKA : SARAMA;
    }
    if (version < FIRST_RECENT_PRODUCE) {
      return UNKNOWN;
    }
    // kafka-python names itself on its first connection only, and asks nothing on the others.
    return apiVersionsVersion == 0 ? KAFKA_GO : KAFKA_PYTHON;
  }
}
