package dev.baton.core.state;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.model.Ballot;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Hot;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.UpstreamChange;
import java.util.function.Consumer;

/** Everything that moves with a partition, as of one committed entry. */
public final class PartitionState {
  /** A leader that was replaced in a stall learns from their terms what became of its writes. */
  private static final int FORMER_LEGS_KEPT = 2;

  @Hot private final Content content;
  @Hot private final TermHistory terms;
  private Route route;
  private long index;

  // The route's. It spans several cache lines, and every batch needs these.
  private long legNumber;
  private int leaderEpoch;
  private boolean isDeleted;
  private boolean isOnKafka;

  public PartitionState(Snapshot snapshot) {
    content = Content.of(snapshot);
    terms = new TermHistory(snapshot);
    route = snapshot.getRoute();
    copyFromRoute();
    index = snapshot.getIndex();
  }

  public Snapshot snapshot() {
    return snapshot(content::writeTo);
  }

  /**
   * One that shares memory with this state, where a copy might not fit in the heap. It is good only
   * for being encoded, and only until the next entry is folded in.
   */
  public Snapshot snapshotToEncode() {
    return snapshot(content::lendTo);
  }

  private Snapshot snapshot(Consumer<Snapshot.Builder> writeContent) {
    var snapshot = Snapshot.newBuilder().setIndex(index).setRoute(route);
    terms.writeTo(snapshot);
    writeContent.accept(snapshot);
    return snapshot.build();
  }

  public long index() {
    return index;
  }

  public Ballot ballot() {
    return terms.last();
  }

  public Route route() {
    return route;
  }

  public Content content() {
    return content;
  }

  public DataContent data() {
    return (DataContent) content;
  }

  public Reply apply(Entry entry, BatchSink store) {
    return apply(EncodedEntry.of(entry), true, store);
  }

  /**
   * Folds in the next entry. Its payloads go to the store.
   *
   * @param answered false if nobody reads the reply, which may then lack its offsets
   */
  public Reply apply(EncodedEntry encoded, boolean answered, BatchSink store) {
    check(encoded.leg() == legNumber, "an entry belongs to the open leg", route);
    check(!isDeleted, "nothing follows a final seal", route);
    terms.add(++index, encoded);
    if (isOnKafka && encoded.body() == Entry.BodyCase.RECORDS) {
      return Replies.LED_BY_KAFKA;
    }
    return switch (encoded.body()) {
      case RECORDS ->
          data()
              .append(
                  encoded.records(), encoded.featureLevel(), index, leaderEpoch, answered, store);
      case COMMIT -> data().commits().commit(encoded.commit(), encoded.featureLevel());
      default -> fold(encoded.parse(), store);
    };
  }

  private Reply fold(Entry entry, BatchSink store) {
    return switch (entry.getBodyCase()) {
      case FORGET_PRODUCERS -> data().producers().forget(entry.getForgetProducers());
      case REFUSE -> data().refuse(entry.getRefuse(), index);
      case DELIVER -> data().deliver(entry.getDeliver(), route.getLeaderEpoch(), store);
      case BEGIN -> data().transactions().begin(entry.getBegin());
      case MARKER ->
          new TransactionFold(data()).mark(entry.getMarker(), route.getLeaderEpoch(), store);
      case FENCE -> data().commits().raise(entry.getFence());
      case WRITE_OFF -> data().writeOff(entry.getWriteOff());
      case COMPACT -> new CompactionFold(data()).apply(entry.getCompact(), route, index);
      case TRIM -> data().trim(entry.getTrim());
      case KEYED_WRITE -> ((KeyedContent) content).write(entry.getKeyedWrite());
      case CATALOG_CHANGE -> ((CatalogContent) content).apply(entry.getCatalogChange());
      case CONTROL_CHANGE -> ((ControlContent) content).apply(entry.getControlChange());
      case OPEN -> open(entry);
      case PLAN -> plan(entry.getPlan());
      case SEAL -> seal(entry.getSeal());
      case WEIGH -> reroute(route.toBuilder().setWeight(entry.getWeigh().getWeight()));
      case RELEASE -> release();
      case UPSTREAM -> followKafka(entry.getUpstream(), store);
      case RECORDS, COMMIT, NO_OP, BODY_NOT_SET ->
          throw new IllegalStateException("cannot fold " + entry);
    };
  }

  private Reply open(Entry entry) {
    endCompactionPass();
    Route.Builder next = RouteFold.open(route, entry.getOpen(), entry.getTerm());
    if (entry.getFeatureLevel() >= FeatureLevel.PROOFS
        && !Routes.hasKafkasEpochs(route)
        && content instanceof DataContent data) {
      data.epochStarts().begin(next.getLeaderEpoch(), data.records().nextOffset());
    }
    return reroute(next);
  }

  /** Most steps only add records. A new route for each would be announced to every node. */
  private Reply followKafka(UpstreamChange change, BatchSink store) {
    var fold = new UpstreamFold(route, data(), store);
    Reply reply = fold.apply(change);
    if (!fold.route().equals(route)) {
      reroute(fold.route().toBuilder());
    }
    return reply;
  }

  private Reply plan(Plan plan) {
    if (!RouteFold.admits(route, plan)) {
      return Replies.refused("a later plan has overtaken this one");
    }
    endCompactionPass();
    Route.Builder next = RouteFold.plan(route, plan);
    if (plan.getLends() && content instanceof DataContent data) {
      next.getLoanBuilder().setFromOffset(data.endOffset());
    }
    return reroute(next);
  }

  private Reply seal(Seal seal) {
    endCompactionPass();
    Route.Builder next = RouteFold.seal(route, seal);
    if (content instanceof DataContent data) {
      next.setSealOffset(data.endOffset());
      if (!seal.hasNext()) {
        next.addAllLastProducers(data.producers().everyone());
      }
      boolean crosses =
          seal.hasNext() && !seal.getNext().getCluster().equals(route.getLeg().getCluster());
      // Only closed chunks are verified, and all that earlier members hold must be.
      if (crosses || next.getFormerCount() > 0) {
        data.histories().forEach(History::closeChunk);
      }
      if (crosses) {
        data.crossings().add(route, seal.getNext(), data);
      }
    }
    return reroute(next);
  }

  /** Otherwise the reports of earlier members could swap in a chunk that the next ones lack. */
  private void endCompactionPass() {
    if (content instanceof DataContent data) {
      new CompactionFold(data).endPass();
    }
  }

  private Reply release() {
    terms.forgetBefore(route.getLeg().getNumber() - FORMER_LEGS_KEPT);
    return reroute(RouteFold.release(route));
  }

  private Reply reroute(Route.Builder next) {
    route = next.setVersion(index).build();
    copyFromRoute();
    return Replies.OK;
  }

  private void copyFromRoute() {
    legNumber = route.getLeg().getNumber();
    leaderEpoch = route.getLeaderEpoch();
    isDeleted = route.getDeleted();
    isOnKafka = Routes.isOnKafka(route);
  }
}
