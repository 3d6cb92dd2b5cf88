package dev.baton.core.api;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.KafkaNotes;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** What the code that talks to an adopted Kafka cluster needs of the control plane. */
public interface Adopter {
  /**
   * Founds a realm that takes this cluster over, as {@link Operator#init} does. A repeat replaces
   * the properties. It is {@code NOT_YET} until the catalog has Kafka's topics.
   */
  void init(AdoptedKafka kafka, Consumer<Reply> done);

  /** The latest, by this node's catalog. */
  Move move();

  /** Changes of topics that clients are refused while Kafka decides them. */
  Broker.Topics topics();

  /** {@code topic} has its name, Kafka id, replicas and configs. Kafka takes its writes. */
  void createTopic(Topic topic, int partitions, Consumer<Reply> done);

  void change(AdoptionChange change, Consumer<Reply> done);

  void attach(KafkaSide side);

  /** The fronted partitions that this node leads reach Kafka through it from now on. */
  void attach(SourceKafka source);

  /** Whether a running move has yet to take the partition from the side that it is on. */
  boolean isToTake(PartitionId partition);

  /** False while the move is paused or cancelled, or a health gate is closed. */
  boolean allowsCuts();

  /**
   * Why the members cannot take a partition that has so many replicas on Kafka. Its topic may have
   * been created or changed since the plan.
   */
  Optional<String> misfit(Topic topic, Route route, int replicas);

  /** Replaces what this node tells others' plans and statuses. */
  void report(KafkaNotes notes);

  /** Whether this node is the one to speak for the realm. For a moment, two may believe so. */
  boolean isEnvoy();

  /** Whether no node is known to reach Kafka's controller. */
  boolean isControllerLost();

  /** Whether the node leads a partition, though this one reaches it only through another. */
  boolean leadsOutOfReach(int node);

  /** The sender of changes that copy a view of Kafka. It gives up once a later one is copied. */
  interface Copier extends Sender {}

  /** What operators' commands ask about Kafka. It is asked, and answers, on the protocol loop. */
  interface KafkaSide extends KafkaOracle {
    /**
     * What a survey has found.
     *
     * @param bytes the size of one replica of each partition that Kafka has measured
     * @param commitBytes the heap that each partition's committed offsets would take
     */
    record Findings(
        List<MovePlan.Check> checks,
        Map<PartitionId, Long> bytes,
        Map<PartitionId, Long> commitBytes) {}

    /** {@code flaw} is empty if the verdict is {@code INTACT}. */
    record Compared(Inspection.Verdict verdict, String flaw) {
      public static final Compared EQUAL = new Compared(Inspection.Verdict.INTACT, "");
    }

    /** Why this node cannot say that the catalog has all of Kafka's topics, users and ACLs. */
    Optional<String> whyNotCopied();

    /** Checks a move of these partitions to Baton, and changes nothing. */
    void survey(List<PartitionId> taken, Consumer<Findings> done);

    /** Reads a held partition from both sides, at that pace, while the answer is wanted. */
    void compare(
        PartitionId partition,
        long bytesPerSecond,
        BooleanSupplier isWanted,
        Consumer<Compared> done);

    /** Whether this node can read the metadata log at one of Kafka's controllers. */
    boolean answers();

    /** Baton's nodes that Kafka counts as down, and names to no client. */
    List<Integer> fencedNodes();

    /** Of Kafka's brokers that were up when it last could, as HOST:PORT. */
    List<String> brokerAddresses();

    /** Why Kafka's brokers may not be switched off. */
    Optional<String> whyNeeded();

    /** Gives why a group's offsets would be lost with Kafka, though all had been taken. */
    void findLateGroup(Consumer<Optional<String>> done);

    /** Of each kind of thing that is copied into the catalog, as Kafka has it now. */
    Map<String, Long> digests();

    /** What has been changed in Kafka since its retirement, and so has not reached Baton. */
    Optional<String> lateChange();

    /** Whether Kafka is running, and still sends clients to its own brokers. */
    boolean listsOwnBrokers();

    /** The size of one replica in Kafka some seconds ago, or zero. Asking keeps it fresh. */
    long bytesOf(PartitionId partition);

    /**
     * What now keeps each partition from the side that it is meant for, if that lies with Kafka.
     */
    Function<PartitionId, Optional<String>> obstacles();
  }
}
