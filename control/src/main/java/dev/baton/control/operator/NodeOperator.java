package dev.baton.control.operator;

import dev.baton.control.clients.ClientList;
import dev.baton.control.inquiry.Inquiries;
import dev.baton.control.inquiry.Inspections;
import dev.baton.control.lifecycle.ClusterBootstrap;
import dev.baton.control.placement.Drainer;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.Losses;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.api.Sender;
import dev.baton.core.call.Calls;
import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.lineage.LineageGate;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One node's {@link Operator}. */
public final class NodeOperator implements Operator {
  private final Host host;
  private final Replicas replicas;
  private final CatalogCopy catalog;
  private final Calls calls;
  private final Inquiries inquiries;
  private final ClusterBootstrap bootstrap;
  private final LineageGate lineage;
  private final NodeAdopter adopter;
  private final Moves moves;
  private final MoveWatch moveWatch;
  private final Inspections inspections;
  private final Retirement retirement;
  private final RoundGate rounds;

  public NodeOperator(
      Host host,
      Replicas replicas,
      CatalogCopy catalog,
      Calls calls,
      ClusterBootstrap bootstrap,
      Inquiries inquiries,
      LineageGate lineage,
      Drainer drainer) {
    this.lineage = lineage;
    this.host = host;
    this.replicas = replicas;
    this.catalog = catalog;
    this.bootstrap = bootstrap;
    this.calls = calls;
    this.inquiries = inquiries;
    this.adopter = new NodeAdopter(host, catalog, bootstrap, inquiries, drainer);
    this.moves = new Moves(host, catalog, calls, inquiries, adopter);
    this.moveWatch = new MoveWatch(host, catalog, inquiries, adopter);
    this.inspections = new Inspections(host, catalog, calls, inquiries, adopter::side);
    this.retirement = new Retirement(host, catalog, inquiries);
    this.rounds = new RoundGate();
  }

  /** The parts that keep state, or listen to the node, exist once. */
  private NodeOperator(NodeOperator shared, Sender sender) {
    this.lineage = shared.lineage;
    this.rounds = shared.rounds;
    this.host = shared.host;
    this.replicas = shared.replicas;
    this.catalog = shared.catalog.onBehalfOf(sender);
    this.bootstrap = shared.bootstrap;
    this.calls = shared.calls;
    this.inquiries = shared.inquiries;
    this.adopter = shared.adopter;
    this.moves = new Moves(host, catalog, calls, inquiries, adopter);
    this.moveWatch = shared.moveWatch;
    this.inspections = shared.inspections;
    this.retirement = new Retirement(host, catalog, inquiries);
  }

  @Override
  public Operator onBehalfOf(Sender sender) {
    return new NodeOperator(this, sender);
  }

  @Override
  public void init(boolean autoCreateTopics, Consumer<Reply> done) {
    bootstrap.init(autoCreateTopics, done);
  }

  @Override
  public Adopter adopter() {
    return adopter;
  }

  @Override
  public void status(Consumer<RealmStatus> done) {
    new StatusReport(host, catalog)
        .build(status -> done.accept(status.ledBy(adopter.problems()).ledBy(lineage.problems())));
  }

  @Override
  public void partitions(Consumer<PartitionStatus.All> done) {
    new PartitionList(host, catalog).describe(done);
  }

  @Override
  public void clients(
      ClientStatus.Query query, Consumer<ClientStatus.Page> done, Consumer<Reply> failed) {
    new ClientList(host, catalog.content(), inquiries).page(query, done, failed);
  }

  @Override
  public void planMove(MoveRequest request, Consumer<MovePlan> done, Consumer<Reply> failed) {
    moves.plan(request, done, failed);
  }

  @Override
  public void limitMove(MoveLimits limits, Consumer<Reply> done) {
    moves.limit(limits, done);
  }

  @Override
  public void startMove(MoveRequest request, Consumer<Reply> done) {
    moves.start(request, done);
  }

  @Override
  public void pauseMove(Consumer<Reply> done) {
    moves.setState(Move.State.PAUSED, done);
  }

  @Override
  public void resumeMove(Consumer<Reply> done) {
    moves.setState(Move.State.RUNNING, done);
  }

  @Override
  public void cancelMove(Consumer<Reply> done) {
    moves.setState(Move.State.CANCELLED, done);
  }

  @Override
  public void planMoveBack(List<Risk> accept, Consumer<MovePlan> done, Consumer<Reply> failed) {
    moves.planBack(accept, done, failed);
  }

  @Override
  public void moveBack(List<Risk> accept, Consumer<Reply> done) {
    moves.back(accept, done);
  }

  @Override
  public void releaseMove(List<Risk> accept, Consumer<Reply> done) {
    moves.release(accept, done);
  }

  @Override
  public void moveStatus(Consumer<Optional<MoveStatus>> done) {
    moveWatch.status(done);
  }

  @Override
  public void inspect(
      Inspection.Request request, Consumer<Inspection> done, Consumer<Reply> failed) {
    // Every replica would match its digests, which went back with the records.
    lineage
        .ownLoss()
        .ifPresentOrElse(
            loss -> failed.accept(Replies.refused("acknowledged records may be lost: " + loss)),
            () -> inspections.page(request, done, failed));
  }

  @Override
  public void retire(String cluster, List<Risk> accept, Consumer<Reply> done) {
    if (Adoptions.isNamedBy(catalog.adoptedKafka(), cluster)) {
      new KafkaRetirement(host, catalog, calls, adopter, accept).retire(done);
    } else {
      retirement.retire(cluster, accept, done);
    }
  }

  @Override
  public void recover(RecoverRequest request, Consumer<RecoveryPlan> done, Consumer<Reply> failed) {
    runRound(
        request.acceptLoss(),
        done,
        failed,
        (round, planned, refused) ->
            new UncleanRecovery(
                    host, replicas, catalog, calls, round, request.stopped(), planned, refused)
                .run());
  }

  @Override
  public void abandon(AbandonRequest request, Consumer<Losses> done, Consumer<Reply> failed) {
    if (Adoptions.isNamedBy(catalog.adoptedKafka(), request.cluster())) {
      new KafkaAbandonment(host, catalog, adopter, request).run(done, failed);
      return;
    }
    runRound(
        request.acceptLoss(),
        done,
        failed,
        (round, listed, refused) ->
            new Abandonment(host, replicas, catalog, calls, round, request).run(listed, refused));
  }

  private <T> void runRound(
      boolean acts, Consumer<T> done, Consumer<Reply> failed, RoundGate.Command<T> command) {
    var round = new RecoveryRound(host, calls, inquiries, acts);
    new CatalogReferral(host, catalog, inquiries)
        .unlessBehind(acts, failed, () -> rounds.run(round, done, failed, command));
  }
}
