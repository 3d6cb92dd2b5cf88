package dev.baton.groups.adopted;

import static dev.baton.groups.proto.GroupSide.Phase.LEAVING;
import static dev.baton.groups.proto.GroupSide.Phase.ON_KAFKA;
import static dev.baton.groups.proto.GroupSide.Phase.RETURNING;
import static dev.baton.groups.proto.GroupSide.Phase.TAKEN;
import static dev.baton.groups.proto.GroupSide.Phase.TAKING;

import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.SourceGroups.Failure;
import dev.baton.core.api.SourceGroups.Position;
import dev.baton.core.api.SourceGroups.Standing;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.groups.adopted.OffsetCopies.Stored;
import dev.baton.groups.proto.GroupSide;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.ShardLog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The steps that take one group from a Kafka of which Baton is a client, and give it back. Each
 * {@link Pass} begins from the shard's record, so any may be cut short and repeated. The rules are
 * numbered as in journal/fencing-a-source.md.
 *
 * <pre>
 * ON_KAFKA  → TAKING     before the join (G3)
 * TAKING    → TAKEN      once the group is held and its offsets are stored (G2, G4)
 * TAKING    → ON_KAFKA   once nobody asks for it, and Baton has left (G3, G13)
 * TAKEN     → RETURNING  before its offsets are read (G6)
 * RETURNING → LEAVING    once Kafka has them
 * LEAVING   → ON_KAFKA   once Baton has left (G3, G13)
 * ON_KAFKA  → TAKEN      if a client's commit shows that the record was lost (G8)
 * </pre>
 */
final class SourceGroup {
  static final String WILL_EXPIRE =
      "it only assigns, and as Baton was its member, Kafka will expire all of its offsets after"
          + " offsets.retention.minutes, however lately they were committed; before its consumers"
          + " start, export them with kafka-consumer-groups, delete it, and reset it from the file";

  private static final Failure STILL_HELD = new Failure("Baton is still its member on Kafka");
  private static final Logger LOG = LoggerFactory.getLogger(SourceGroup.class);

  private final String name;
  private final ShardLog log;
  private final KafkaShard members;
  private final OffsetCopies copies;

  /** As committed. */
  private GroupSide side;

  private boolean isServed;

  /** Whether Kafka was last seen to date the offsets of a group that only assigns by a leave. */
  private boolean willExpire;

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

  boolean wasLeft() {
    return side.getWasLeft();
  }

  boolean willExpire() {
    return willExpire && wasLeft();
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
        kafka.describe(name, it -> enter(taking(it), this::take), failed);
      } else {
        hold(theirs -> copies.read(name, ours -> importAndOpen(ours, theirs), failed));
      }
    }

    private GroupSide taking(Standing standing) {
      return GroupSide.newBuilder()
          .setPhase(TAKING)
          .setOnlyAssigns(standing == Standing.DATED_BY_COMMITS || onlyAssigns(standing))
          .build();
    }

    private void importAndOpen(Stored ours, List<Position> theirs) {
      if (ours.hasClientsCommit()) {
        open(theirs, List.of());
      } else {
        copies.translate(
            kafka,
            ours,
            theirs,
            it -> copies.replace(name, it, () -> open(theirs, it.values()), failed),
            failed);
      }
    }

    private void open(List<Position> theirs, Collection<Position> imported) {
      var taken =
          GroupSide.newBuilder()
              .setPhase(TAKEN)
              .setOnlyAssigns(side.getOnlyAssigns())
              .setCreation(copies.creationOf(name));
      enter(
          HandBack.noteArrival(taken, theirs, imported).build(),
          () -> {
            copies.open(name);
            isServed = true;
            makeKnown();
            done.run();
          });
    }

    /** Copies Kafka's offsets for a reader, and leaves the group there (G5). */
    void refresh() {
      unlessBatons(ours -> kafka.read(name, theirs -> copy(ours, theirs, Map.of(), done), failed));
    }

    /**
     * The same for the case that Kafka deletes a topic (G11). So it erases no offset.
     *
     * @param digests by group, of the offsets that such a pass has copied last
     */
    void backUp(Map<String, Long> digests) {
      kafka.read(
          name,
          theirs -> {
            Long digest = copies.digestOf(theirs);
            Runnable copied =
                () -> {
                  digests.compute(name, (_, _) -> theirs.isEmpty() ? null : digest);
                  done.run();
                };
            if (digest.equals(digests.get(name))) {
              done.run();
            } else {
              digests.remove(name);
              unlessBatons(ours -> copy(ours, theirs, ours.offsets(), copied));
            }
          },
          failed);
    }

    private void copy(
        Stored ours, List<Position> theirs, Map<PartitionId, Position> kept, Runnable next) {
      Runnable copied =
          () -> {
            makeKnown();
            next.run();
          };
      copies.translate(
          kafka,
          ours,
          theirs,
          wanted -> {
            kept.forEach(wanted::putIfAbsent);
            copies.refresh(name, ours, wanted, copied, failed);
          },
          failed);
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
              open(List.of(), List.of());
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
            if (!wasOvertaken() && !HandBack.overtakenTopics(side, theirs).isEmpty()) {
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
        copies.read(
            name, ours -> copies.lower(ours.offsets(), it -> export(ours, it), failed), failed);
      }
    }

    private void export(Stored ours, Map<PartitionId, Position> lowered) {
      long creation = copies.creationOf(name);
      // Baton's copies become imports again, or they would claim the group for good (G8).
      Runnable finish =
          () -> copies.replace(name, lowered, () -> enter(LEAVING, this::leave), failed);
      // A successor's join now comes after this one, and makes Kafka refuse a late commit.
      Consumer<List<Position>> send =
          commits -> whileCurrent(() -> kafka.commit(name, commits, finish, failed));
      hold(
          theirs ->
              copies.place(
                  theirs,
                  placed ->
                      send.accept(
                          new HandBack(side, ours, creation, theirs).commits(lowered, placed)),
                  failed));
    }

    void leave() {
      whileCurrent(() -> kafka.leave(name, () -> watch(() -> failed.accept(STILL_HELD)), failed));
    }

    /** Undoes what Baton's membership has left on Kafka, or a join that has come late (G13). */
    void watch() {
      watch(this::leave);
    }

    private void watch(Runnable ifHeld) {
      kafka.describe(
          name,
          standing -> {
            if (standing == Standing.HELD) {
              ifHeld.run();
            } else if (standing == Standing.DATED_BY_LAST_LEAVE && onlyAssigns(standing)) {
              kafka.dateByCommits(name, () -> noteLeft(true, false), _ -> noteLeft(true, true));
            } else {
              noteLeft(onlyAssigns(standing), false);
            }
          },
          failed);
    }

    private boolean onlyAssigns(Standing standing) {
      return side.getOnlyAssigns()
          && standing != Standing.HAS_MEMBERS
          && !members.hasHadMembers(name);
    }

    private void noteLeft(boolean onlyAssigns, boolean expires) {
      if (expires && !willExpire) {
        LOG.warn("Group '{}': {}", name, WILL_EXPIRE);
      }
      willExpire = expires;
      var left = GroupSide.newBuilder().setWasLeft(true).setOnlyAssigns(onlyAssigns).build();
      if (left.equals(side)) {
        done.run();
      } else {
        enter(left, done);
      }
    }

    void forget() {
      enter(GroupSide.getDefaultInstance(), done);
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
    if (!wanted.equals(GroupSide.getDefaultInstance())) {
      pair.setValue(wanted.toByteString());
    }
    log.append(
        write,
        () -> {
          side = wanted;
          next.run();
        });
  }
}
