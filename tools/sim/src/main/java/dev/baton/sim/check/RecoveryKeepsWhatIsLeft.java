package dev.baton.sim.check;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.WriteOff;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.Violation;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What holds beyond the fault bound, across any number of recoveries: a lost leg is never led
 * again, no offset is acknowledged twice, and all that a surviving disk has stored can still be
 * read.
 */
public final class RecoveryKeepsWhatIsLeft implements Witness {
  /** Only a recovery skips this many legs. */
  private static final int LEAP = 500;

  private record Place(PartitionId partition, long offset) {
    boolean isIn(Chunk chunk) {
      return chunk.getFirstOffset() <= offset && offset < chunk.getEndOffset();
    }
  }

  private record Stored(Place place, ByteString payload) {}

  private final Map<PartitionId, Long> latestLegs = new HashMap<>();
  private final Map<Place, ByteString> acknowledged = new HashMap<>();
  private final Map<Integer, Set<Stored>> byNode = new TreeMap<>();
  private final Set<Integer> onOldDisks = new HashSet<>();

  /** What a node has let go of at a release, and may store again for a moment in a replay. */
  private final Map<Integer, Set<Stored>> letGo = new HashMap<>();

  /** What nodes have dropped since a recovery. Others must have it, until more disks are lost. */
  private final Map<Integer, Set<Stored>> handedOver = new HashMap<>();

  /** What nodes hold in cleaned chunks. One that has joined since the pass has no other form. */
  private final Map<Integer, Set<Stored>> cleaned = new HashMap<>();

  private final Set<PartitionId> recoveredSinceLoss = new HashSet<>();

  /** What each node has stored, and no flush has covered yet. A crash may take nothing else. */
  private final Map<Integer, Set<Stored>> unflushed = new HashMap<>();

  /** What the nodes had stored when a recovered leg began. Only a lost disk excuses its loss. */
  private final Set<Stored> recovered = new LinkedHashSet<>();

  /** A deposed leader may have journaled a delivery of the message that its successor delivered. */
  private final Set<Entry> committed = new HashSet<>();

  /** A node that has yet to apply one may still copy its records from a disk that has turned up. */
  private final Set<WriteOff> writeOffs = new HashSet<>();

  @Override
  public void applied(Member by, PartitionId partition, long index, Entry entry) {
    if (entry.hasRecords() || entry.hasDeliver()) {
      committed.add(entry);
    } else if (entry.hasWriteOff()) {
      writeOffs.add(entry.getWriteOff());
    }
  }

  @Override
  public void leading(Member leader, PartitionId partition, long leg, long term) {
    if (leg - latestLegs.getOrDefault(partition, 0L) >= LEAP) {
      recovered.addAll(storedOf(partition));
      recoveredSinceLoss.add(partition);
    }
    long latest = latestLegs.merge(partition, leg, Math::max);
    Violation.unless(
        latest - leg < LEAP,
        this,
        () ->
            "node %d leads leg %d of %s, which was recovered into leg %d"
                .formatted(leader.getNode(), leg, partition, latest));
  }

  @Override
  public void stored(Member by, PartitionId key, Batch batch, boolean isNew) {
    var place = new Place(key, batch.getBaseOffset());
    if (key.isCleaned() && KeyedPayload.isCompacted(batch)) {
      KeyedPayload payload = KeyedPayload.of(batch);
      of(by.getNode(), cleaned)
          .add(new Stored(new Place(key.owner(), payload.origin()), payload.sent()));
    } else if (key.equals(key.owner())
        && !onOldDisks.contains(by.getNode())
        && !isFromOldDisk(place)) {
      var stored = new Stored(place, batch.getPayload());
      if (of(by.getNode(), byNode).add(stored)) {
        of(by.getNode(), unflushed).add(stored);
      }
    }
  }

  @Override
  public Runnable flushing(Member by, Predicate<PartitionId> keys) {
    Set<Stored> waiting = of(by.getNode(), unflushed);
    List<Stored> covered =
        waiting.stream().filter(it -> keys.test(it.place().partition())).toList();
    return () -> covered.forEach(waiting::remove);
  }

  /** Until its recovery, a node drops a partition only once that has been released to others. */
  @Override
  public void removed(Member by, PartitionId key, long fromOffset, long toOffset) {
    Set<Stored> held = of(by.getNode(), byNode);
    if (toOffset == Long.MAX_VALUE) {
      Set<Stored> into = of(by.getNode(), recoveredSinceLoss.contains(key) ? handedOver : letGo);
      held.stream().filter(it -> it.place().partition().equals(key)).forEach(into::add);
      held.removeAll(of(by.getNode(), letGo));
      of(by.getNode(), cleaned).removeIf(it -> it.place().partition().cleaned().equals(key));
    }
  }

  /**
   * A batch can reach a store before it reaches that node's disk, if it is copied as history or
   * committed by the other members. A crash then leaves it only on their disks.
   */
  @Override
  public void reopened(int node, RecordStore store, List<JournalRecord> journal) {
    forgetReleased(node, journal);
    Set<ByteString> journaled =
        journal.stream()
            .flatMap(
                it ->
                    Stream.concat(
                        it.getEntries().getEntriesList().stream(),
                        it.getCheckpoint().getTailList().stream()))
            .filter(committed::contains)
            .flatMap(RecoveryKeepsWhatIsLeft::payloadsOf)
            .collect(toSet());
    of(node, byNode)
        .removeIf(
            it ->
                of(node, unflushed).contains(it)
                    && store.firstMissing(it.place().partition(), it.place().offset())
                        == it.place().offset()
                    && !journaled.contains(it.payload()));
  }

  public void acknowledged(PartitionId partition, long offset, ByteString payload) {
    ByteString earlier = acknowledged.putIfAbsent(new Place(partition, offset), payload);
    Violation.unless(
        earlier == null, this, () -> "%s gave out offset %d twice".formatted(partition, offset));
  }

  /** It excuses only what that disk had. Other disks that have the same still answer for it. */
  public void diskLost(int node) {
    Set<Stored> gone = of(node, byNode);
    gone.removeAll(of(node, handedOver));
    gone.addAll(lastCleanedCopies(node));
    byNode.remove(node);
    handedOver.remove(node);
    handedOver.forEach(
        (giver, batches) -> {
          Set<Stored> excused = batches.stream().filter(gone::contains).collect(toSet());
          of(giver, letGo).addAll(excused);
          of(giver, byNode).removeAll(excused);
          batches.removeAll(excused);
        });
    recovered.removeAll(gone);
    recoveredSinceLoss.clear();
  }

  /** Nodes do not answer for their cleaned chunks, so only the loss of the last one excuses. */
  private Set<Stored> lastCleanedCopies(int lost) {
    Set<Stored> last = of(lost, cleaned);
    cleaned.remove(lost);
    cleaned.values().forEach(last::removeAll);
    return last;
  }

  /** The node will replay records that were given up, so nothing is expected of its store. */
  public void oldDiskReturned(int node) {
    byNode.remove(node);
    onOldDisks.add(node);
  }

  /** All that the nodes have stored so far must be among a later reading of the partition. */
  public Consumer<List<Batch>> expectation(PartitionId partition) {
    List<Stored> expected = new ArrayList<>(storedOf(partition));
    recovered.stream()
        .filter(it -> it.place().partition().equals(partition))
        .forEach(expected::add);
    return batches -> {
      var read = new HashSet<Stored>();
      batches.forEach(
          it -> read.add(new Stored(new Place(partition, it.getBaseOffset()), it.getPayload())));
      for (Stored stored : expected) {
        Violation.unless(
            read.contains(stored),
            this,
            () -> stored.place() + " was on a surviving disk, and is gone");
      }
    };
  }

  /** A replay also stores what a full disk had skipped, though the partition has since left it. */
  private void forgetReleased(int node, List<JournalRecord> journal) {
    var latest = new HashMap<PartitionId, JournalRecord>();
    journal.forEach(it -> latest.put(PartitionId.unpack(it.getPartition()), it));
    of(node, byNode)
        .removeIf(
            it -> {
              PartitionId partition = it.place().partition();
              JournalRecord last =
                  latest.getOrDefault(partition, JournalRecord.getDefaultInstance());
              return last.hasTombstone()
                  && latestLegs.getOrDefault(partition, 0L)
                          - last.getTombstone().getLeg().getNumber()
                      >= LEAP
                  && !recovered.contains(it);
            });
  }

  private boolean isFromOldDisk(Place place) {
    return !onOldDisks.isEmpty()
        && writeOffs.stream()
            .anyMatch(
                it ->
                    it.getKey() == place.partition().packed()
                        && place.isIn(it.getChunk())
                        && it.getKeptList().stream().noneMatch(place::isIn));
  }

  /** Those that it gives offsets. Clients give a scheduled message a payload of its own. */
  private static Stream<ByteString> payloadsOf(Entry entry) {
    return Stream.concat(
        Stream.of(entry.getRecords().getPayload()),
        entry.getDeliver().getMessagesList().stream().map(it -> it.getBatch().getPayload()));
  }

  private static Set<Stored> of(int node, Map<Integer, Set<Stored>> sets) {
    return sets.computeIfAbsent(node, _ -> new LinkedHashSet<>());
  }

  private List<Stored> storedOf(PartitionId partition) {
    return byNode.values().stream()
        .flatMap(Set::stream)
        .filter(it -> it.place().partition().equals(partition))
        .toList();
  }
}
