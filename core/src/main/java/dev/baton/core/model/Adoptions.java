package dev.baton.core.model;

import static dev.baton.core.model.CleanupPolicy.SEGMENT_BYTES;

import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.GroupOrder;
import dev.baton.core.proto.ImportOrBuilder;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamOrBuilder;
import java.util.List;
import java.util.stream.Stream;

/** Questions about the Apache Kafka cluster that a realm takes over, if it has one. */
public final class Adoptions {
  /** What commands call it, in place of a cluster's name. */
  public static final String KAFKA = "kafka";

  /** Baton's own leader epochs lie so far above those that a retired Kafka goes on giving out. */
  public static final int EPOCH_LEAP = 1_000;

  /** How the client ids begin under which Baton is a client of Kafka. */
  public static final String CLIENT_ID = "baton-adopting-";

  /** The generation of a commit that was taken over from Kafka. */
  public static final int IMPORTED_GENERATION = Integer.MAX_VALUE;

  /** The upper half of the producer ids of cluster number 0 begins here. */
  public static final long FIRST_PRODUCER_ID = 1L << 51;

  private static final int DEFAULT_CUTS_PER_SECOND = 50;

  private Adoptions() {}

  public static boolean exists(AdoptedKafka kafka) {
    return !kafka.getClusterId().isEmpty();
  }

  /** Whether Kafka still decides topics, configs, users and ACLs. */
  public static boolean isUnderWay(AdoptedKafka kafka) {
    return exists(kafka) && !kafka.getRetired();
  }

  /** Whether Baton is only a client of Kafka, so that applications are pointed at Baton. */
  public static boolean isAsClient(AdoptedKafka kafka) {
    return kafka.getAsClient();
  }

  /** Whether Baton is still a client of Kafka, so that groups may be on either side. */
  public static boolean isFronted(AdoptedKafka kafka) {
    return isUnderWay(kafka) && isAsClient(kafka);
  }

  /** Whether Baton's nodes are still brokers of Kafka, and clients take the two for one cluster. */
  public static boolean isJoined(AdoptedKafka kafka) {
    return isUnderWay(kafka) && !isAsClient(kafka);
  }

  /** Whether it is under way, and the catalog has the addresses at which nodes must ask it. */
  public static boolean mustBeAsked(AdoptedKafka kafka) {
    return isUnderWay(kafka) && kafka.getPropertiesCount() > 0;
  }

  /** Whether some consumer groups have yet to be imported. */
  public static boolean hasGroupsOnKafka(AdoptedKafka kafka) {
    return isUnderWay(kafka)
        && kafka.getGroupOrder().getKind() != GroupOrder.Kind.ALL_TAKEN
        && kafka.getImportedGroupPartitionsCount() < Math.max(kafka.getGroupPartitions(), 1);
  }

  /** Whether its brokers may still be running, and telling clients where their coordinators are. */
  public static boolean mayNameCoordinators(AdoptedKafka kafka) {
    return exists(kafka) && !isAsClient(kafka) && kafka.getPropertiesCount() > 0;
  }

  /** In a realm that adopts nothing, a cluster of Baton may have that name. */
  public static boolean isNamedBy(AdoptedKafka kafka, String cluster) {
    return exists(kafka) && cluster.equals(KAFKA);
  }

  public static AdoptedKafka apply(AdoptedKafka kafka, AdoptionChange change) {
    AdoptedKafka.Builder next = kafka.toBuilder();
    if (change.hasSetProperties()) {
      next.clearProperties().putAllProperties(change.getSetProperties().getAllMap());
    } else if (change.hasChangeAclRecord()) {
      next.setAclRecord(SourceFences.apply(kafka.getAclRecord(), change.getChangeAclRecord()));
    } else if (change.hasOrderGroups()) {
      next.setGroupOrder(SourceFences.later(kafka.getGroupOrder(), change.getOrderGroups()));
    } else if (change.getAbandon()) {
      next.setRetired(true).setAbandoned(true).clearProperties();
    } else if (change.hasSetLastDigests() && !kafka.getRetired()) {
      next.clearLastDigests().putAllLastDigests(change.getSetLastDigests().getAllMap());
    } else if (change.hasReleaseGroupPartitions() && kafka.getGroupPartitions() == 0) {
      next.setGroupPartitions(change.getReleaseGroupPartitions());
    } else if (change.hasImportedGroupPartition()
        && !kafka.getImportedGroupPartitionsList().contains(change.getImportedGroupPartition())) {
      next.addImportedGroupPartitions(change.getImportedGroupPartition());
    }
    return next.setLeftInMove(Math.max(kafka.getLeftInMove(), change.getLeftInMove()))
        .setMetadataOffset(Math.max(kafka.getMetadataOffset(), change.getRaiseMetadataOffset()))
        .build();
  }

  /**
   * A cluster's number is the top of its producer ids, and Kafka's ids lie in those of number 0.
   */
  public static int firstClusterNumber(AdoptedKafka kafka) {
    return exists(kafka) ? 1 : 0;
  }

  /** The feature level that all nodes need for it. */
  public static int level(AdoptedKafka kafka) {
    return isAsClient(kafka) ? FeatureLevel.CLIENT_ADOPTION : FeatureLevel.ADOPTION;
  }

  /** Whether Baton gave the id out while Kafka was being adopted. Kafka's own rise from zero. */
  public static boolean isBatonsProducer(long id) {
    return id >= FIRST_PRODUCER_ID;
  }

  /** Whether the move is one of everything from Kafka, and is not held. */
  public static boolean takesGroups(Move move) {
    return move.getWithKafka() && move.getFrom().equals(KAFKA) && isFinal(move);
  }

  /** The same to Kafka. If Baton is only its client, that gives it the groups too. */
  public static boolean isLeaving(Move move) {
    return move.getWithKafka() && move.getTo().equals(KAFKA) && isFinal(move);
  }

  private static boolean isFinal(Move move) {
    return Selection.isEverything(move) && !move.getHold();
  }

  /** Whether Kafka has had all partitions and groups back, and still has. */
  public static boolean hasLeft(AdoptedKafka kafka, Move move) {
    return isLeaving(move) && kafka.getLeftInMove() >= move.getFirstId();
  }

  public static long endOf(KafkaBatch batch) {
    return batch.getBaseOffset() + batch.getCount();
  }

  /** Of a fronted partition: Kafka's leader epoch of the last batch that was copied, or -1. */
  public static int lastEpoch(ImportState copy) {
    return copy.hasLastEpoch() ? copy.getLastEpoch() : -1;
  }

  /** Whether a fronted partition's cut is wished for, and its copy is fit for it. */
  public static boolean mayCut(UpstreamOrBuilder upstream, ImportState copy) {
    return upstream.getPhase() == Upstream.Phase.SHADOWING
        && upstream.getWish().getOnBaton()
        && upstream.getWish().getFenced()
        && upstream.getCaughtUp()
        && upstream.getQuiet()
        && upstream.getReturns() < ForwardedIds.MAX_RETURNS
        && copy.getCheckedTo() >= copy.getDoubtedTo();
  }

  /** Whether a fronted partition has been cut, and its leader looks for direct writes on Kafka. */
  public static boolean watchesKafka(Route route) {
    Upstream upstream = route.getUpstream();
    return upstream.getFronted() && upstream.getPhase() == Upstream.Phase.ADOPTED;
  }

  /** Whether a fronted partition's batches are written back to Kafka. */
  public static boolean isWrittenBack(Route route) {
    Upstream upstream = route.getUpstream();
    return watchesKafka(route) && !upstream.getDiverged() && !upstream.getWish().getReleased();
  }

  /** The records from this offset on must stay as they are, since Kafka has yet to get them. */
  public static long unwrittenFrom(Route route, ImportState copy) {
    return isWrittenBack(route) ? copy.getWrittenBack().getOffset() : Long.MAX_VALUE;
  }

  public static int cutsPerSecond(Move move) {
    return move.getHandoffsPerSecond() > 0 ? move.getHandoffsPerSecond() : DEFAULT_CUTS_PER_SECOND;
  }

  /** Whether it has been adopted, and may have gone back, and Kafka has not let its copy go. */
  public static boolean isOnBothSides(Route route) {
    Upstream upstream = route.getUpstream();
    return upstream.getAdoptedEpoch() > 0 && !upstream.getWish().getReleased();
  }

  /** Whether Kafka still has the partition, or may get it back. */
  public static boolean isUnreleased(Route route) {
    return route.hasUpstream() && !route.getUpstream().getWish().getReleased();
  }

  /** Whether the copy is of no more use. Records that Kafka lacks stay until it is moved back. */
  public static boolean isGivenUp(UpstreamOrBuilder upstream) {
    return upstream.getPhase() == Upstream.Phase.BROKEN
        && (upstream.getDiscarded() || !upstream.getWish().getOnBaton());
  }

  public static boolean canDiscard(Route route) {
    Upstream upstream = route.getUpstream();
    return upstream.getPhase() == Upstream.Phase.SHADOWING
        || (isGivenUp(upstream) && !upstream.getDiscarded());
  }

  /** A recovery leaps past Kafka's offsets, so its copy cannot follow Kafka any more. */
  public static Upstream discardedAfterRecovery(Upstream upstream) {
    return upstream.toBuilder()
        .setPhase(Upstream.Phase.BROKEN)
        .clearCaughtUp()
        .setDiscarded(true)
        .setFault("Baton's copy has lost records with its disks")
        .build();
  }

  /** The offset up to which a copy must have been checked against Kafka before its cut. */
  public static long needsCheckTo(ImportState copy) {
    return Math.max(copy.getTransactionalTo(), copy.getDoubtedTo());
  }

  /** The most that one of Kafka's brokers appends at once, as a leader and as a follower. */
  public static int segmentBytes(Topic topic) {
    String configured = TopicSetting.text(topic, SEGMENT_BYTES, "" + (1 << 30));
    return Integer.parseInt(TopicSetting.text(topic, "internal.segment.bytes", configured));
  }

  public static String tooLarge(long offset, int batchBytes, long limitBytes) {
    return ("Kafka's batch at offset %d has %d bytes, and a node's heap is too small for more than"
            + " %d: give every node a heap of %d MiB")
        .formatted(offset, batchBytes, limitBytes, (BatchLimit.heapOf(batchBytes) >> 20) + 1);
  }

  /** Clients believe Kafka's metadata, so until it names the leader they cannot be sent there. */
  public static boolean isLeaderUnknownToKafka(Route route) {
    Upstream upstream = route.getUpstream();
    return Routes.hasKafkasEpochs(route)
        && (upstream.getPhase() != Upstream.Phase.ADOPTED
            || upstream.getBatonLeader() != route.getLeader());
  }

  /** Kafka's log start, but not past the first batch's, as a batch is stored whole. */
  public static long expiredBefore(ImportOrBuilder batches) {
    long first =
        batches.getBatchesCount() > 0
            ? batches.getBatches(0).getBaseOffset()
            : batches.getFromOffset();
    return Math.min(batches.getLogStartOffset(), first);
  }

  /** The batches that Kafka deleted unread, and then those that were read. */
  public static List<KafkaBatch> storedByKafka(ImportOrBuilder batches) {
    return Stream.concat(batches.getDeletedList().stream(), batches.getBatchesList().stream())
        .toList();
  }
}
