package dev.baton.groups.adopted;

import static dev.baton.groups.proto.GroupSide.Phase.LEAVING;
import static dev.baton.groups.proto.GroupSide.Phase.ON_KAFKA;
import static dev.baton.groups.proto.GroupSide.Phase.RETURNING;
import static dev.baton.groups.proto.GroupSide.Phase.TAKEN;
import static dev.baton.groups.proto.GroupSide.Phase.TAKING;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.SourceGroups.Failure;
import dev.baton.core.api.SourceGroups.Position;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.adopted.OffsetCopies.Stored;
import dev.baton.groups.proto.GroupSide;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The steps that take one group from a Kafka of which Baton is a client, and give it back. Each
 * {@link Pass} begins from the shard's record, so any may be cut short and repeated. The rules are
 * numbered as in journal/fencing-a-source.md.
 *
 * <pre>
 * ON_KAFKA  → TAKING     before the join (G3)
 * TAKING    → TAKEN      once the group is held and its offsets are stored (G2, G4)
 * TAKING    → ON_KAFKA   once nobody asks for it, and Baton has left (G3)
 * TAKEN     → RETURNING  before its offsets are read (G6)
 * RETURNING → LEAVING    once Kafka has them
 * LEAVING   → ON_KAFKA   once Baton has left (G3)
 * ON_KAFKA  → TAKEN      if a client's commit shows that the record was lost (G8)
 * </pre>
 */
final class SourceGroup {
  private final String name;
  private final ShardLog log;
  private final KafkaShard members;
  private final OffsetCopies copies;

  /** As committed. */
  private GroupSide side;

  private boolean isServed;

  SourceGroup(String name, GroupSide side, ShardLog log, KafkaShard members, OffsetCopies copies) {
    this.name = name;
    this.side = side;
    this.log = log;
    this.members = members;
    this.copies = copies;
    isServed = side.getPhase() == TAKEN;
  }

  GroupSide.Phase phase() {
    return side.getPhase();
  }

  boolean isServed() {
    return isServed;
  }

  boolean wasOvertaken() {
    return side.getWasOvertaken();
  }

  /** Run one at a time. It never ends if the term does. */
  final class Pass {
    private final SourceGroups kafka;
    private final Runnable done;
    private final Consumer<Failure> failed;

    Pass(SourceGroups kafka, Consumer<Optional<Failure>> outcome) {
      this.kafka = kafka;
      done = () -> outcome.accept(Optional.empty());
      failed = it -> outcome.accept(Optional.of(it));
    }

    void take() {
      if (members.hasMembers(name)) {
        // One that has not heard of its end could commit what it read before the group went back.
        failed.accept(new Failure("the sessions of its former members on Baton have not expired"));
      } else if (phase() == ON_KAFKA) {
        enter(TAKING, this::take);
      } else {
        hold(theirs -> copies.read(name, ours -> importAndOpen(ours, theirs), failed));
      }
    }

    private void importAndOpen(Stored ours, List<Position> theirs) {
      Runnable open = () -> open(digestsOf(theirs));
      if (ours.hasClientsCommit()) {
        open.run();
      } else {
        copies.translate(kafka, ours, theirs, it -> copies.replace(name, it, open, failed), failed);
      }
    }

    private void open(Map<String, Long> digests) {
      enter(
          GroupSide.newBuilder().setPhase(TAKEN).putAllDigests(digests).build(),
          () -> {
            copies.open(name);
            isServed = true;
            makeKnown();
            done.run();
          });
    }

    /** Copies Kafka's offsets for a reader, and leaves the group there (G5). */
    void refresh() {
      Runnable copied =
          () -> {
            makeKnown();
            done.run();
          };
      Consumer<Stored> copy =
          ours ->
              kafka.read(
                  name,
                  theirs ->
                      copies.translate(
                          kafka,
                          ours,
                          theirs,
                          it -> copies.refresh(name, ours, it, copied, failed),
                          failed),
                  failed);
      unlessBatons(copy);
    }

    /** Finds out whether a group without a record is Baton's all the same. */
    void inspect() {
      unlessBatons(_ -> done.run());
    }

    private void unlessBatons(Consumer<Stored> step) {
      copies.read(
          name,
          ours -> {
            if (ours.hasClientsCommit()) {
              open(Map.of());
            } else {
              step.accept(ours);
            }
          },
          failed);
    }

    /** Keeps the membership alive, or gets it back. */
    void keep() {
      hold(
          theirs -> {
            if (!wasOvertaken() && hasChanged(theirs)) {
              enter(side.toBuilder().setWasOvertaken(true).build(), done);
            } else {
              done.run();
            }
          });
    }

    void handBack() {
      isServed = false;
      copies.close(name);
      if (phase() == TAKEN) {
        enter(RETURNING, this::handBack);
      } else {
        Consumer<Map<PartitionId, Position>> send =
            ours -> hold(theirs -> copies.place(theirs, it -> export(ours, it, theirs), failed));
        copies.read(name, ours -> copies.lower(ours.offsets(), send, failed), failed);
      }
    }

    private void export(
        Map<PartitionId, Position> ours, Map<PartitionId, Position> placed, List<Position> theirs) {
      var merged = new LinkedHashMap<>(ours);
      if (hasChanged(theirs)) {
        placed.forEach(
            (partition, it) ->
                merged.merge(partition, it, (a, b) -> a.offset() >= b.offset() ? a : b));
      }
      var commits = new ArrayList<>(merged.values());
      placed.forEach(
          (partition, it) -> {
            if (!merged.containsKey(partition)) {
              commits.add(new Position(it.topic(), it.partition(), -1, ""));
            }
          });
      // Baton's copies become imports again, or they would claim the group for good (G8).
      Runnable finish =
          () -> copies.replace(name, merged, () -> enter(LEAVING, this::leave), failed);
      // A successor's join now comes after this one, and makes Kafka refuse a late commit.
      whileCurrent(() -> kafka.commit(name, commits, finish, failed));
    }

    void leave() {
      whileCurrent(
          () -> kafka.leave(name, () -> enter(GroupSide.getDefaultInstance(), done), failed));
    }

    private void hold(Consumer<List<Position>> next) {
      whileCurrent(() -> kafka.hold(name, next, failed));
    }

    private void whileCurrent(Runnable step) {
      log.proveWithOthers(
          current -> {
            if (current) {
              step.run();
            } else {
              failed.accept(SourcePasses.ENDED);
            }
          });
    }
  }

  /** So that it can be listed, described and deleted before it has had a member here. */
  private void makeKnown() {
    if (copies.groups().contains(name)) {
      members.addGroupWithOnlyOffsets(name);
    }
  }

  private void enter(GroupSide.Phase phase, Runnable next) {
    enter(side.toBuilder().setPhase(phase).build(), next);
  }

  private void enter(GroupSide wanted, Runnable next) {
    var write = KeyedWrite.newBuilder();
    var pair =
        write.addPairsBuilder().setKey(ShardLog.SIDES_PREFIX.concat(ByteString.copyFromUtf8(name)));
    if (wanted.getPhase() != ON_KAFKA) {
      pair.setValue(wanted.toByteString());
    }
    log.append(
        write,
        () -> {
          side = wanted;
          next.run();
        });
  }

  /** A topic whose offsets are gone has been deleted, which is no commit (G7). */
  private boolean hasChanged(List<Position> theirs) {
    return !side.getDigestsMap().entrySet().containsAll(digestsOf(theirs).entrySet());
  }

  private static Map<String, Long> digestsOf(List<Position> offsets) {
    var digests = new HashMap<String, Long>();
    for (Position it : offsets) {
      long hash = Hashing.xxh3_64().hashLongLongToLong(it.partition(), it.offset());
      digests.merge(it.topic(), hash, Long::sum);
    }
    return digests;
  }
}
