package dev.baton.core.state;

import dev.baton.core.model.Adoptions;
import dev.baton.core.model.ForwardedBatch;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Forwarded;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.WrittenBack;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Folds in one step of a partition that Baton fronts, as a client of Apache Kafka.
 *
 * <pre>
 * SHADOWING --Adopt-->   ADOPTED     direct writers are fenced, and the copy is at Kafka's end, and
 *                                  has every batch that was forwarded
 * ADOPTED   --Return-->  SHADOWING   the operator wants it back, and Kafka has all of it
 * SHADOWING --Diverge--> BROKEN      Kafka has lost records that were copied
 * ADOPTED   --Diverge--> ADOPTED     Kafka's log differs from Baton's, so there is no way back
 * </pre>
 *
 * A leader proposes a step for the state that it has folded. So each is refused if an entry that
 * was then on its way has changed what it rests on.
 */
record FrontFold(Route.Builder route, DataContent data, ImportFold imports) {
  private static final Reply OVERTAKEN = UpstreamFold.OVERTAKEN;

  Reply apply(FrontChange change) {
    return switch (change.getStepCase()) {
      case NOTE -> note(change.getNote());
      case ADOPT -> adopt(change.getAdopt());
      case WRITTEN_BACK -> noteWritten(change.getWrittenBack());
      case RETURN -> giveBack(change.getReturn().getWritten());
      case DIVERGE -> diverge(change.getDiverge());
      case FORWARD -> forward(change.getForward());
      case DROP_FORWARDED -> {
        settle(ForwardedBatch.of(change.getDropForwarded())::equals);
        yield Replies.OK;
      }
      case STEP_NOT_SET -> Replies.refused("the entry has no step");
    };
  }

  /** Clients know only Baton's leader epochs. Kafka's last one shows whether it truncates. */
  Reply copy(Import fetched) {
    if (!isIn(Phase.SHADOWING) || !imports.continuesWith(fetched)) {
      return OVERTAKEN;
    }
    ImportState.Builder next = data.imports().toBuilder();
    if (fetched.getBatchesCount() > 0) {
      next.setLastEpoch(fetched.getBatchesList().getLast().getLeaderEpoch());
    } else if (fetched.getFromOffset() > data.copiedTo()) {
      next.clearLastEpoch();
    }
    data.setImports(next.build());
    Import.Builder own = fetched.toBuilder();
    own.getBatchesBuilderList().forEach(it -> it.setLeaderEpoch(route.getLeaderEpoch()));
    imports.append(own.build());
    if (data.imports().getForwardedCount() > 0) {
      settle(
          Adoptions.storedByKafka(fetched).stream()
                  .filter(KafkaBatch::hasProducerId)
                  .map(ForwardedBatch::of)
                  .collect(Collectors.toSet())
              ::contains);
    }
    if (fetched.getHasDirect()) {
      upstream().clearQuiet();
    }
    return Replies.OK;
  }

  private Reply forward(Forwarded batch) {
    if (!isIn(Phase.SHADOWING)) {
      return OVERTAKEN;
    }
    settle(ForwardedBatch.of(batch)::equals);
    data.setImports(data.imports().toBuilder().addForwarded(batch).build());
    return Replies.OK;
  }

  private void settle(Predicate<ForwardedBatch> isSettled) {
    List<Forwarded> left =
        data.imports().getForwardedList().stream()
            .filter(it -> !isSettled.test(ForwardedBatch.of(it)))
            .toList();
    data.setImports(data.imports().toBuilder().clearForwarded().addAllForwarded(left).build());
  }

  private Reply note(FrontChange.Note note) {
    if (isIn(Phase.BROKEN) || upstream().getDiverged()) {
      return OVERTAKEN;
    }
    imports.noteChecked(note.getCheckedTo());
    upstream()
        .setCaughtUp(note.getCaughtUp())
        .setQuiet(note.getQuiet())
        .setFault(note.getObstacle());
    return Replies.OK;
  }

  private Reply adopt(FrontChange.Adopt adopt) {
    if (!Adoptions.mayCut(upstream(), data.imports())
        || data.hasOpenTransactions()
        || data.imports().getForwardedCount() > 0
        || adopt.getOffset() != data.copiedTo()) {
      return OVERTAKEN;
    }
    // Baton's first record must get an offset that Kafka has not used, even for an empty batch.
    data.records().skipTo(adopt.getOffset());
    UpstreamFold.crossFromKafka(route, data);
    var start =
        WrittenBack.newBuilder()
            .setOffset(adopt.getOffset())
            .setLastEpoch(Adoptions.lastEpoch(data.imports()))
            .setWriterId(adopt.getWriterId());
    data.setImports(data.imports().toBuilder().setWrittenBack(start).build());
    upstream()
        .setPhase(Phase.ADOPTED)
        .clearQuiet()
        .clearFault()
        // Zero would say that it has never been adopted.
        .setAdoptedEpoch(Math.max(route.getLeaderEpoch(), 1))
        .setAdoptedOffset(adopt.getOffset());
    return Replies.OK;
  }

  private Reply noteWritten(WrittenBack written) {
    if (!isOfThisHold(written)) {
      return OVERTAKEN;
    }
    data.setImports(data.imports().toBuilder().setWrittenBack(written).build());
    return Replies.OK;
  }

  private Reply giveBack(WrittenBack written) {
    if (!isOfThisHold(written)
        || upstream().getWish().getOnBaton()
        || written.getOffset() != data.records().nextOffset()) {
      return OVERTAKEN;
    }
    data.setImports(
        data.imports().toBuilder()
            .clearWrittenBack()
            .setCopiedTo(written.getOffset())
            .setLastEpoch(written.getLastEpoch())
            .build());
    data.crossings().clear();
    upstream()
        .setPhase(Phase.SHADOWING)
        .setCaughtUp(true)
        .clearFault()
        .setReturns(upstream().getReturns() + 1);
    return Replies.OK;
  }

  private Reply diverge(FrontChange.Diverge found) {
    if (isIn(Phase.SHADOWING)) {
      // The copy may have the only records of acknowledged writes. Only a later move gives it up.
      upstream().setPhase(Phase.BROKEN).clearQuiet().getWishBuilder().setOnBaton(true);
    } else if (isIn(Phase.ADOPTED) && !upstream().getLacksDirectWrites()) {
      upstream().setDiverged(true).setLacksDirectWrites(found.getDirect());
    } else {
      return OVERTAKEN;
    }
    if (!data.imports().hasSameTo()) {
      ImportState.Builder next = data.imports().toBuilder().setSameTo(found.getSameTo());
      data.setImports(
          (found.hasSameEpoch() ? next.setSameEpoch(found.getSameEpoch()) : next).build());
    }
    upstream().clearCaughtUp().setFault(found.getFault());
    return Replies.OK;
  }

  private boolean isOfThisHold(WrittenBack written) {
    WrittenBack logged = data.imports().getWrittenBack();
    return isIn(Phase.ADOPTED)
        && !upstream().getDiverged()
        && written.getWriterId() == logged.getWriterId()
        && written.getOffset() >= logged.getOffset();
  }

  private boolean isIn(Phase phase) {
    return upstream().getPhase() == phase;
  }

  private Upstream.Builder upstream() {
    return route.getUpstreamBuilder();
  }
}
