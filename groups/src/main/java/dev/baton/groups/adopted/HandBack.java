package dev.baton.groups.adopted;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceGroups.Position;
import dev.baton.core.model.PartitionId;
import dev.baton.groups.adopted.OffsetCopies.Stored;
import dev.baton.groups.proto.GroupSide;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;

/**
 * Decides what Kafka is to be told of a group that goes back, from its offsets on both sides and
 * from what was noted when it came (G7). The result is the same if Kafka has been told already.
 */
final class HandBack {
  private final GroupSide side;
  private final Stored ours;

  /** The topics on which someone has committed on Kafka since the group came. */
  private final Set<String> overtaken;

  /** Deleting the group on Baton has rewound all of its offsets. */
  private final boolean wasDeleted;

  HandBack(GroupSide side, Stored ours, long creation, List<Position> theirs) {
    this.side = side;
    this.ours = ours;
    overtaken = overtakenTopics(side, theirs);
    wasDeleted = side.getCreation() != 0 && side.getCreation() != creation;
  }

  /** Notes what Kafka had when the group came, and where Baton has stored less than that. */
  static GroupSide.Builder noteArrival(
      GroupSide.Builder side, List<Position> theirs, Collection<Position> stored) {
    var offsets = new HashMap<TopicPartition, Long>();
    stored.forEach(it -> offsets.put(new TopicPartition(it.topic(), it.partition()), it.offset()));
    var lowered = new HashMap<String, BitSet>();
    for (Position it : theirs) {
      var partition = new TopicPartition(it.topic(), it.partition());
      if (offsets.getOrDefault(partition, it.offset()) < it.offset()) {
        lowered.computeIfAbsent(it.topic(), _ -> new BitSet()).set(it.partition());
      }
    }
    lowered.forEach((topic, it) -> side.putLowered(topic, ByteString.copyFrom(it.toByteArray())));
    return side.putAllDigests(digestsOf(theirs));
  }

  /** A topic whose offsets are gone has been deleted, which is no commit. */
  static Set<String> overtakenTopics(GroupSide side, List<Position> theirs) {
    Map<String, Long> digests = digestsOf(theirs);
    digests.entrySet().removeAll(side.getDigestsMap().entrySet());
    return new HashSet<>(digests.keySet());
  }

  private static Map<String, Long> digestsOf(List<Position> offsets) {
    var digests = new HashMap<String, Long>();
    for (Position it : offsets) {
      long hash = Hashing.xxh3_64().hashLongLongToLong(it.partition(), it.offset());
      digests.merge(it.topic(), hash, Long::sum);
    }
    return digests;
  }

  /**
   * @param lowered Baton's offsets, none above where its partition's two logs may differ
   */
  List<Position> commits(Map<PartitionId, Position> lowered, Map<PartitionId, Position> theirs) {
    var commits = new ArrayList<Position>();
    lowered.forEach(
        (partition, it) -> {
          Position ofKafka = theirs.get(partition);
          if (ofKafka == null || !staysOnKafka(partition, it, ofKafka)) {
            commits.add(it);
          }
        });
    theirs.forEach(
        (partition, it) -> {
          boolean isDeleted =
              wasDeleted || ours.changed().contains(partition) || !overtaken.contains(it.topic());
          if (!lowered.containsKey(partition) && isDeleted) {
            commits.add(new Position(it.topic(), it.partition(), -1, ""));
          }
        });
    return commits;
  }

  private boolean staysOnKafka(PartitionId partition, Position lowered, Position ofKafka) {
    if (wasDeleted || ours.rewound().contains(partition)) {
      return false;
    } else if (cameLowered(ofKafka) && ofKafka.offset() > lowered.offset()) {
      return true; // The group has read Kafka's own records up to there.
    } else if (lowered.offset() < requireNonNull(ours.offsets().get(partition)).offset()) {
      return false; // Kafka's may be of records that it has lost since.
    } else if (ours.changed().contains(partition)) {
      return overtaken.contains(ofKafka.topic()) && ofKafka.offset() > lowered.offset();
    }
    return overtaken.contains(ofKafka.topic()) || ofKafka.offset() == lowered.offset();
  }

  private boolean cameLowered(Position position) {
    ByteString partitions = side.getLoweredOrDefault(position.topic(), ByteString.EMPTY);
    return BitSet.valueOf(partitions.asReadOnlyByteBuffer()).get(position.partition());
  }
}
