package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.call.Service;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.BarrierRequest;
import dev.baton.core.model.BarrierRequest.ConfirmCopies;
import dev.baton.core.model.BarrierRequest.ExpectRetry;
import dev.baton.core.model.BarrierRequest.PromiseCommit;
import dev.baton.core.model.BarrierRequest.RenewReadLease;
import dev.baton.core.model.Hot;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Topic;
import java.util.function.Consumer;

/** Serves a user's partition: passes each request to the service that handles it. */
final class DataService implements Service {
  private final Replica replica;
  @Hot private final BatchService batches;
  private final CommitService commits;
  private final BoundsService bounds;
  private final LogService log;

  DataService(Host host, Calls calls, Reader reader, LedPartition led, Budgets budgets) {
    Leadership term = led.term();
    WriteBudget.Account writes = budgets.writes().open(term);
    replica = led.replica();
    batches = new BatchService(host, calls, reader, led, writes, budgets);
    commits = new CommitService(host, replica, term, led.clocks(), writes, budgets.groups());
    bounds = new BoundsService(host, replica, term, budgets.lookups());
    log = new LogService(term);
    term.prefetchWith(this);
  }

  void configure(Topic topic) {
    batches.configure(topic);
    commits.configure(topic);
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    BarrierRequest barrier = BarrierRequest.of(request);
    if (request.hasWrite()) {
      write(request, done);
    } else if (barrier != null) {
      answer(barrier, done);
    } else if (request.getForGap()) {
      batches.refuseForGap(request.getFindRetry(), done);
    } else if (request.hasFindRetry()) {
      batches.findRetry(request.getFindRetry(), done);
    } else if (request.hasReadCommit()) {
      commits.read(request.getReadCommit(), done);
    } else if (request.hasListCommits()) {
      commits.list(request.getListCommits(), done);
    } else {
      log.handle(request, done);
    }
  }

  @Override
  public boolean takesForked(Request request) {
    return batches.takesForked(request);
  }

  private void write(Request request, Consumer<Reply> done) {
    Entry entry = request.getWrite();
    if (entry.hasRecords()) {
      replica.prefetch();
      batches.onProduce(request, done);
    } else if (entry.hasCommit()) {
      replica.prefetch();
      commits.commit(request, done);
    } else if (entry.hasMarker()) {
      batches.transactions().mark(entry.getMarker(), done);
    } else if (entry.hasBegin()) {
      batches.transactions().begin(entry.getBegin(), done);
    } else if (entry.getTrim().getBeforeOffset() > 0) {
      bounds.deleteRecords(entry, done);
    } else {
      log.handle(request, done);
    }
  }

  private void answer(BarrierRequest barrier, Consumer<Reply> done) {
    switch (barrier) {
      case PromiseCommit promise -> commits.promise(promise.pending(), done);
      case ExpectRetry notice -> batches.expectRetry(notice, done);
      case ConfirmCopies asked -> batches.confirmCopies(asked, done);
      case RenewReadLease lease -> bounds.renewLease(lease, done);
      default -> bounds.confirm(barrier, done);
    }
  }
}
