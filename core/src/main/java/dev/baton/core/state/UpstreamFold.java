package dev.baton.core.state;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.UpstreamChange;
import java.util.TreeSet;

/**
 * Folds in one step of taking a partition over from Apache Kafka, or of giving it back.
 *
 * <pre>
 * SHADOWING --Prove-->   PROVED      Kafka has elected one of Baton's nodes, and its own leader knows
 * PROVED    --Epoch-->   SHADOWING   a Kafka broker leads again: the cut was cancelled
 * PROVED    --Undo-->    SHADOWING   the cut is given up, and a Kafka broker may be put in the ISR
 * SHADOWING --Undo-->    RETURNED    the same, but Kafka's brokers must first fetch from Baton
 * PROVED    --Adopt-->   ADOPTED     Kafka can elect none of its brokers
 * ADOPTED   --Return-->  RETURNED    the operator wants it back on Kafka
 * RETURNED  --Epoch-->   SHADOWING   a Kafka broker leads again
 * ADOPTED   --Epoch-->   BROKEN      a Kafka broker leads, by an unclean election
 * SHADOWING --Diverge--> BROKEN      Kafka has lost records that were copied
 * ADOPTED   --Diverge--> BROKEN      a Kafka broker has got into the ISR, by an unclean election
 * SHADOWING --Discard--> BROKEN      the topic is to be copied afresh
 * any       --Abandon-->             Kafka is lost for good: the route has no upstream any more
 * ADOPTED   --Detach-->              once released: the route has no upstream any more
 * </pre>
 *
 * Every step names the Kafka epoch that it rests on, and is refused if the route has gone past
 * that. So a step from a deposed leader of Baton, or a repeated one, does no harm. A fronted
 * partition shares Wish, Discard, Abandon and Detach, and has its other steps in {@link FrontFold}.
 */
final class UpstreamFold {
  static final Reply OVERTAKEN = Replies.refused("a later step has overtaken this one");

  private final Route.Builder route;
  private final DataContent data;
  private final ImportFold imports;

  UpstreamFold(Route route, DataContent data, BatchSink store) {
    this.route = route.toBuilder();
    this.data = data;
    this.imports = new ImportFold(data, store);
  }

  /** The route after {@link #apply}. */
  Route route() {
    return route.build();
  }

  Reply apply(UpstreamChange change) {
    if (!route.hasUpstream()) {
      return change.hasDetach() || change.hasAbandon()
          ? Replies.OK
          : Replies.refused("the partition is not Kafka's");
    }
    if (upstream().getFronted() && (change.hasFront() || change.hasImport())) {
      var front = new FrontFold(route, data, imports);
      return change.hasFront() ? front.apply(change.getFront()) : front.copy(change.getImport());
    }
    return switch (change.getStepCase()) {
      case WISH -> wish(change.getWish());
      case EPOCH -> noteEpoch(change.getEpoch());
      case IMPORT -> copy(change.getImport());
      case CAUGHT_UP -> noteCaughtUp(change.getCaughtUp());
      case PROVE -> prove(change.getProve());
      case ADOPT -> adopt(change.getAdopt());
      case RETURN -> giveBack(change.getReturn());
      case DIVERGE -> diverge(change.getDiverge());
      case DETACH -> detach(change.getDetach());
      case UNDO -> undo(change.getUndo());
      case DISCARD -> discard(change.getDiscard());
      case LOST_ON_KAFKA -> noteLoss(change.getLostOnKafka());
      case ABANDON -> abandon(change.getAbandon());
      case FRONT, LEASE, STEP_NOT_SET -> Replies.refused("the entry has no step");
    };
  }

  private Reply wish(Upstream.Wish wish) {
    if (wish.getMoveId() < route.getMoveId()) {
      return Replies.refused("a later move has overtaken this one");
    }
    if (upstream().getWish().getReleased()) {
      return wish.getOnBaton() ? Replies.OK : Replies.refused("Kafka's copies have been released");
    }
    if (wish.getReleased() && !(wish.getOnBaton() && isIn(Phase.ADOPTED))) {
      return Replies.refused("only a partition that Baton has adopted can be released");
    }
    route
        .setMoveId(wish.getMoveId())
        .setWave(wish.getWave() == 0 ? route.getWave() : wish.getWave());
    upstream().setWish(wish);
    return Replies.OK;
  }

  /** While Kafka leads, the reply says where the copy is to go on. */
  private Reply noteEpoch(UpstreamChange.Epoch seen) {
    boolean isLater = seen.getEpoch() > route.getLeaderEpoch();
    if (isIn(Phase.BROKEN) || !(isLater || shadows(seen.getEpoch()))) {
      return OVERTAKEN;
    }
    if (!seen.hasKafkaLeader()) {
      if (!isIn(Phase.ADOPTED) && !isIn(Phase.RETURNED)) {
        return OVERTAKEN;
      }
      beginEpoch(seen.getEpoch());
      upstream().setBatonLeader(seen.getBatonLeader());
      return Replies.OK;
    }
    route.setLeaderEpoch(seen.getEpoch());
    upstream().setKafkaLeader(seen.getKafkaLeader());
    if (isIn(Phase.ADOPTED)) {
      return fail(
          "Kafka elected its broker %d in epoch %d while Baton took writes, up to offset %d"
              .formatted(seen.getKafkaLeader(), seen.getEpoch(), data.endOffset()));
    }
    if (route.getRecovered()) {
      route.setUpstream(Adoptions.discardedAfterRecovery(route.getUpstream()));
      return Replies.refused(upstream().getFault());
    }
    var followers = new TreeSet<>(seen.getFollowersList());
    if (isLater) {
      imports.dropTail();
      upstream().setPhase(Phase.SHADOWING).clearCaughtUp().clearFault();
    } else {
      followers.addAll(upstream().getFollowersList());
    }
    upstream().clearFollowers().addAllFollowers(followers);
    return imports.position();
  }

  private Reply copy(Import batches) {
    if (!shadows(batches.getEpoch()) || !imports.continuesWith(batches)) {
      return OVERTAKEN;
    }
    imports.append(batches);
    if (!imports.isChecked()) {
      upstream().clearCaughtUp();
    }
    return imports.position();
  }

  private Reply noteCaughtUp(UpstreamChange.CaughtUp note) {
    if (!shadows(note.getEpoch())) {
      return OVERTAKEN;
    }
    imports.noteChecked(note.getCheckedTo());
    upstream().setCaughtUp(note.getCaughtUp() && imports.isChecked()).setFault(note.getObstacle());
    return Replies.OK;
  }

  /** A leader between the noted one and Baton's could have taken writes that nobody has read. */
  private Reply prove(UpstreamChange.Prove proof) {
    if (!shadows(proof.getEpoch() - 1)
        || !upstream().hasKafkaLeader()
        || !upstream().getWish().getOnBaton()
        || !imports.continuesWith(proof.getTail())) {
      return OVERTAKEN;
    }
    if (!imports.isCheckedWith(proof.getTail())) {
      return Replies.refused("a transaction, or Kafka's cleaner, has just changed the log");
    }
    imports.keepTail(proof.getTail());
    route.setLeaderEpoch(proof.getEpoch());
    upstream().setPhase(Phase.PROVED).clearKafkaLeader().clearFault();
    return Replies.OK;
  }

  private Reply adopt(UpstreamChange.Adopt adopt) {
    if (!isIn(Phase.PROVED)
        || adopt.getProvedEpoch() != route.getLeaderEpoch()
        || adopt.getEpoch() < adopt.getProvedEpoch()) {
      return OVERTAKEN;
    }
    imports.appendTail();
    crossFromKafka(route, data);
    beginEpoch(adopt.getEpoch());
    upstream()
        .setPhase(Phase.ADOPTED)
        .clearFollowers()
        .setBatonLeader(adopt.getBatonLeader())
        .setAdoptedEpoch(adopt.getEpoch())
        .setAdoptedOffset(data.records().nextOffset());
    return Replies.OK;
  }

  /** Notes what has come from Kafka, for the move's report. */
  static void crossFromKafka(Route.Builder route, DataContent data) {
    new CompactionFold(data).endPass();
    data.records().closeChunk();
    data.crossings()
        .add(
            route.getLeg().getNumber(),
            Seats.newBuilder().setCluster(Adoptions.KAFKA).build(),
            Routes.seats(route.getLeg()),
            data);
  }

  private Reply giveBack(UpstreamChange.Return order) {
    if (!isIn(Phase.ADOPTED)
        || order.getAdoptedEpoch() != upstream().getAdoptedEpoch()
        || upstream().getWish().getOnBaton()) {
      return OVERTAKEN;
    }
    upstream().setPhase(Phase.RETURNED).clearCaughtUp();
    data.crossings().clear();
    return Replies.OK;
  }

  private Reply diverge(UpstreamChange.Diverge found) {
    return found.getEpoch() == route.getLeaderEpoch()
            && (isIn(Phase.SHADOWING) || isIn(Phase.ADOPTED))
        ? fail(found.getFault())
        : OVERTAKEN;
  }

  /**
   * Once this is logged, no Prove or Adopt is taken until a Kafka broker has led in a later epoch.
   * Without it, a deposed leader could let Kafka's brokers into the ISR that its successor locked.
   */
  private Reply undo(UpstreamChange.Undo order) {
    if (!(isIn(Phase.SHADOWING) || isIn(Phase.PROVED))
        || order.getEpoch() < route.getLeaderEpoch()) {
      return isIn(Phase.BROKEN) ? Replies.OK : OVERTAKEN;
    }
    imports.dropTail();
    route.setLeaderEpoch(order.getEpoch());
    upstream().setPhase(Phase.SHADOWING).clearKafkaLeader().clearCaughtUp().clearFault();
    if (order.getKafkaEndOffset() < data.endOffset()
        && order.getKafkaLastEpoch() <= data.epochStarts().before(data.endOffset())) {
      beginEpoch(order.getEpoch());
      upstream().setPhase(Phase.RETURNED).setBatonLeader(order.getBatonLeader());
    }
    return Replies.OK;
  }

  private Reply discard(String cause) {
    if (isIn(Phase.SHADOWING)) {
      fail(cause);
    } else if (!Adoptions.isGivenUp(upstream())) {
      return Replies.refused("the copy may have records that Kafka lacks");
    }
    upstream().setDiscarded(true);
    return Replies.OK;
  }

  private Reply noteLoss(String loss) {
    if (!isIn(Phase.ADOPTED)) {
      return OVERTAKEN;
    }
    upstream().setFault(loss);
    return Replies.OK;
  }

  /**
   * Kafka may have gone further than the copy. So the epoch and the offsets leap, as in a recovery,
   * and no offset that a consumer has read is given to another record.
   */
  private Reply abandon(UpstreamChange.Abandon order) {
    int epoch = Math.max(route.getLeaderEpoch() + Adoptions.EPOCH_LEAP, order.getEpoch());
    if (isIn(Phase.PROVED)) {
      imports.appendTail();
    }
    if (!isIn(Phase.ADOPTED)) {
      data.records().skipTo(order.getResumeOffset(), route.getLeg().getNumber());
      route.setRecovered(true);
    }
    beginEpoch(epoch);
    imports.abortTransactions(epoch, order.getAtMs());
    data.setImports(data.imports().toBuilder().clearForwarded().build());
    route.clearUpstream();
    return Replies.OK;
  }

  private Reply detach(UpstreamChange.Detach order) {
    if (!isIn(Phase.ADOPTED) || !upstream().getWish().getReleased()) {
      return Replies.refused("Kafka's copies of the partition have not been released");
    }
    beginEpoch(Math.max(order.getEpoch(), route.getLeaderEpoch()) + Adoptions.EPOCH_LEAP);
    route.clearUpstream();
    return Replies.OK;
  }

  private Reply fail(String fault) {
    upstream().setPhase(Phase.BROKEN).clearCaughtUp().setFault(fault);
    return Replies.refused(fault);
  }

  private void beginEpoch(int epoch) {
    route.setLeaderEpoch(epoch);
    data.epochStarts().begin(epoch, data.records().nextOffset());
  }

  private boolean shadows(int epoch) {
    return isIn(Phase.SHADOWING) && epoch == route.getLeaderEpoch();
  }

  private boolean isIn(Phase phase) {
    return upstream().getPhase() == phase;
  }

  private Upstream.Builder upstream() {
    return route.getUpstreamBuilder();
  }
}
