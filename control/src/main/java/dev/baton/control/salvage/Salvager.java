package dev.baton.control.salvage;

import dev.baton.core.compaction.Resources;
import dev.baton.core.history.CopyLags;
import dev.baton.core.leg.Checkpointer;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.DataFolder;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Holdings;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Snapshot;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A surviving node's part in {@code abandon} and {@code recover}: it says what it holds, and if it
 * has the best copy of a partition, writes the seal that the lost members never will.
 *
 * <p>Only one round may do that. Each claims every survivor before it asks any what it holds, and a
 * node serves only its latest claim. So of two rounds that all have answered, one came first on
 * every node, and each of its orders is either seen by the other or refused.
 */
public final class Salvager {
  /** Rounds that kept displacing each other would never end, so the lowest node's has priority. */
  private static final long PRIORITY_MS = 5_000;

  /** Puts a question to a node, which finds nothing if it is down. */
  public interface Asker {
    void ask(int node, PartitionId partition, Inquiry.Builder inquiry, Consumer<Finding> done);
  }

  private final Host host;
  private final Replicas replicas;
  private final Checkpointer checkpointer;
  private final CopyLags lags;
  private final Strays strays;
  private final Surveys surveys;
  private final ChunkRescues rescues;

  /** The departures that a checkpoint has covered, so that a later round need not wait again. */
  private final Map<PartitionId, Long> outOfJournal = new HashMap<>();

  private Inquiry.Round claim = Inquiry.Round.getDefaultInstance();
  private long priorityUntilMs = Long.MIN_VALUE;

  public Salvager(
      Host host,
      Replicas replicas,
      Checkpointer checkpointer,
      DataFolder folder,
      Resources compaction,
      CopyLags lags) {
    this.lags = lags;
    this.host = host;
    this.replicas = replicas;
    this.checkpointer = checkpointer;
    this.strays = new Strays(host, replicas, folder, compaction);
    this.surveys = new Surveys(host);
    this.rescues = new ChunkRescues(host, replicas, compaction);
  }

  public Finding.Builder claim(Inquiry.Round round) {
    long nowMs = host.scheduler().nowMs();
    if (round.getNode() <= claim.getNode() || nowMs >= priorityUntilMs) {
      claim = round;
      priorityUntilMs = nowMs + PRIORITY_MS;
    }
    return complied(claim.equals(round));
  }

  /** It waits for any state that an earlier round has left on its way to the disk. */
  public void holdings(Inquiry.Round round, Consumer<Finding.Builder> done) {
    host.journal().whenDurable(() -> list(round, done));
  }

  /** An operator or a round counts on the records that are listed, so no crash may take them. */
  private void list(Inquiry.Round round, Consumer<Finding.Builder> done) {
    boolean acts = round.getId() != 0;
    if (acts && !claim.equals(round)) {
      done.accept(complied(false));
      return;
    }
    Holdings.Builder holdings = new HoldingsCollector(host, replicas, lags).take();
    strays.ends(
        ends -> {
          var finding = Finding.newBuilder().setHoldings(holdings.putAllStrayEnds(ends));
          host.store().flush(() -> done.accept(finding));
        });
  }

  /**
   * The node that has the best copy goes on from it, with all that the surveyed stores hold beyond
   * it. Any other store is erased from there on.
   */
  public void salvage(
      PartitionId partition, Inquiry.Salvage order, Asker asker, Consumer<Finding.Builder> done) {
    // If this node has deleted a later copy than the best, a replay would store its records again.
    long departedAt = replicas.departedAt(partition);
    if (hadLaterCopy(partition, order) && outOfJournal.getOrDefault(partition, 0L) != departedAt) {
      checkpointer.forgetAll(
          () -> {
            outOfJournal.put(partition, departedAt);
            carryOut(partition, order, asker, done);
          });
    } else {
      carryOut(partition, order, asker, done);
    }
  }

  /** Finds nothing unless the store has all of the range. */
  public void digest(
      PartitionId key, Holdings.OffsetRange offsetRange, Consumer<Finding.Builder> done) {
    host.store()
        .digest(
            key,
            offsetRange.getFrom(),
            offsetRange.getTo(),
            digest ->
                done.accept(
                    host.store().firstMissing(key, offsetRange.getFrom()) >= offsetRange.getTo()
                        ? Finding.newBuilder().setDigest(digest)
                        : Finding.newBuilder()));
  }

  public void readStrays(PartitionId partition, Inquiry inquiry, Consumer<Finding.Builder> done) {
    strays.answer(partition, inquiry, done);
  }

  /** See {@link ChunkRescue}. */
  public void giveUp(
      PartitionId partition, Inquiry.GiveUp order, Asker asker, Consumer<Finding.Builder> done) {
    rescues.add(partition, order, asker, done);
  }

  /** Goes on from this node's copy, unless that has changed since the copies were compared. */
  public void recover(
      PartitionId partition, Inquiry.Recover order, Asker asker, Consumer<Finding.Builder> done) {
    Replica replica = replicas.get(partition);
    BiConsumer<SurvivingLog, StoreSurvey.Beyond> goOn =
        adopter(partition, () -> NextLeg.of(order), () -> isCurrent(partition, order), done);
    SurvivingLog log =
        replica == null || order.getCopy().getLast().getIndex() == 0
            ? new SurvivingLog(RecoveredState.blank(order.getCopy().getRoute()).build(), List.of())
            : SurvivingLog.of(replica).withoutOverruled(order.getLost());
    if (partition.isData()) {
      surveys.survey(partition, log, holders(order), asker, goOn);
    } else {
      goOn.accept(log, StoreSurvey.Beyond.NOTHING);
    }
  }

  /** Every node that has anything of the partition is to be a member or a former one. */
  private List<Integer> holders(Inquiry.Recover order) {
    var nodes = new LinkedHashSet<>(List.of(host.node()));
    nodes.addAll(Routes.nodes(order.getNext()));
    order.getFormerList().forEach(seats -> nodes.addAll(seats.getNodesList()));
    return List.copyOf(nodes);
  }

  /** Makes this node's replica of a log and what the stores hold beyond it, if the order stands. */
  private BiConsumer<SurvivingLog, StoreSurvey.Beyond> adopter(
      PartitionId partition,
      Supplier<NextLeg> next,
      BooleanSupplier isCurrent,
      Consumer<Finding.Builder> done) {
    return (log, stored) -> {
      if (!isCurrent.getAsBoolean()) {
        done.accept(complied(false));
        return;
      }
      Snapshot recovered = RecoveredState.of(log, stored, next.get(), host.store());
      // No journal will replay the tail's records once the state has passed them.
      host.store()
          .flush(
              () -> {
                boolean current = isCurrent.getAsBoolean();
                if (current) {
                  replicas.adopt(recovered);
                  surveys.forget(partition);
                }
                host.journal().whenDurable(() -> done.accept(complied(current)));
              });
    };
  }

  private boolean isCurrent(PartitionId partition, Inquiry.Recover order) {
    Replica replica = replicas.get(partition);
    Snapshot.TermStart last =
        replica == null
            ? Snapshot.TermStart.getDefaultInstance()
            : SurvivingLog.lastEntryOf(replica);
    return claim.equals(order.getRound()) && last.equals(order.getCopy().getLast());
  }

  private boolean hadLaterCopy(PartitionId partition, Inquiry.Salvage order) {
    return order.getSpansCount() > 0 && replicas.departedAt(partition) > order.getIndex();
  }

  private void carryOut(
      PartitionId partition, Inquiry.Salvage order, Asker asker, Consumer<Finding.Builder> done) {
    if (!isCurrent(partition, order)) {
      done.accept(complied(false));
      return;
    }
    if (!order.getSurveyedList().contains(host.node())) {
      eraseBeyond(partition, order);
    }
    host.store()
        .flush(
            () -> {
              boolean current = isCurrent(partition, order);
              if (current && isChosen(order)) {
                goOn(partition, order, asker, done);
              } else {
                done.accept(complied(current));
              }
            });
  }

  /** A surviving leg may have committed more since the copies were compared. */
  private boolean isCurrent(PartitionId partition, Inquiry.Salvage order) {
    Replica replica = copyFor(partition, order);
    long index = replica == null ? -1 : replica.state().index();
    return claim.equals(order.getRound())
        && (isChosen(order) ? index == order.getIndex() : index <= order.getIndex());
  }

  /** A blank replica is no copy. */
  private @Nullable Replica copyFor(PartitionId partition, Inquiry.Salvage order) {
    Replica replica = replicas.get(partition);
    return replica != null && order.getIndex() < 0 && SurvivingLog.isBlank(replica)
        ? null
        : replica;
  }

  private boolean isChosen(Inquiry.Salvage order) {
    return order.getNext().getMembers(0).equals(host.self());
  }

  /** A crash could bring back what the store has deleted of a later copy. */
  private void eraseBeyond(PartitionId partition, Inquiry.Salvage order) {
    List<Holdings.Span> spans = order.getSpansList();
    spans.forEach(span -> host.store().erase(PartitionId.unpack(span.getKey()), span.getEnd()));
    if (partition.isData() && hadLaterCopy(partition, order)) {
      host.store().erase(partition.manifests(), order.getIndex() + 1);
    }
    for (int number = 0; partition.isData() && number < PartitionId.LANES; number++) {
      PartitionId lane = partition.lane(number);
      if (spans.stream().noneMatch(span -> span.getKey() == lane.packed())
          && (hadLaterCopy(partition, order) || host.store().firstMissing(lane, 0) > 0)) {
        host.store().erase(lane, 0);
      }
    }
  }

  /** The sender may have missed a route, and no leader is left to tell it. */
  private Inquiry.Salvage withLatestRoute(PartitionId partition, Inquiry.Salvage order) {
    Route known = host.routes().get(partition);
    Route lost = order.getLost();
    return known != null
            && !known.getDeleted()
            && known.getVersion() > lost.getVersion()
            && known.getLeg().getCluster().equals(lost.getLeg().getCluster())
        ? order.toBuilder().setLost(known).build()
        : order;
  }

  private void goOn(
      PartitionId partition, Inquiry.Salvage order, Asker asker, Consumer<Finding.Builder> done) {
    BiConsumer<SurvivingLog, StoreSurvey.Beyond> goOn =
        adopter(
            partition,
            () -> NextLeg.of(withLatestRoute(partition, order)),
            () -> isCurrent(partition, order),
            done);
    Replica replica = copyFor(partition, order);
    Snapshot copy =
        replica == null
            ? RecoveredState.blank(order.getLost()).build()
            : replica.state().snapshot();
    var log = new SurvivingLog(copy, List.of());
    if (order.getSurveyedCount() == 0) {
      goOn.accept(log, StoreSurvey.Beyond.NOTHING);
    } else {
      surveys.survey(partition, log, order.getSurveyedList(), asker, goOn);
    }
  }

  private static Finding.Builder complied(boolean complied) {
    return Finding.newBuilder().setComplied(complied);
  }
}
