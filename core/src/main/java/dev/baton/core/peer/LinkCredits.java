package dev.baton.core.peer;

import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Intake;
import dev.baton.core.flow.Returns;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Envelope;
import java.util.function.Consumer;

/**
 * Carries {@link Credit} in envelopes. It mostly returns with the Acks of the same sync, and has an
 * envelope to itself only when its feeder runs low.
 */
final class LinkCredits {
  /**
   * A leader's links divide this many times its own share of a full node. Two would just carry two
   * copies of each write. With more, an overload slows the ports before it starves third copies.
   */
  private static final double SHARES_OF_LINKS = 3;

  /** Only urgent handoffs are live between clusters, where many links may share a narrow way. */
  private static final double WEIGHT_ACROSS = 0.125;

  private final NodeDirectory directory;
  private final Scheduler scheduler;
  private final Intake intake;
  private final ClusterLinks clusterLinks;
  private final Consumer<Link> flush;
  private double weight = 1;

  LinkCredits(
      NodeDirectory directory,
      Scheduler scheduler,
      Intake intake,
      ClusterLinks clusterLinks,
      Consumer<Link> flush) {
    this.clusterLinks = clusterLinks;
    this.directory = directory;
    this.scheduler = scheduler;
    this.intake = intake;
    this.flush = flush;
  }

  /** Nothing is sent to an unknown node, and its feeds start afresh when it comes up. */
  Credit with(int node) {
    Link link = directory.link(node);
    if (link == null) {
      return intake.newCredit();
    }
    if (link.credit == null) {
      link.credit = intake.newCredit();
      describePath(link, link.credit);
      ClusterLink across = clusterLinks.with(link);
      if (across != null) {
        link.credit.crossLink(across.entries(), across.background());
      }
    }
    return link.credit;
  }

  void onBeat() {
    long peers =
        directory.neighbours().stream()
            .map(directory::link)
            .filter(link -> link != null && directory.isInOwnCluster(link))
            .count();
    weight = SHARES_OF_LINKS / Math.max((double) peers, SHARES_OF_LINKS);
  }

  void onSending(Link link, Envelope.Builder envelope) {
    if (link.credit != null && link.outbox.fitsInNextEnvelope()) {
      long bytes = link.credit.closeLot(envelope.getSequence());
      envelope.setCreditSpent(bytes).setCreditRunsLow(bytes > 0 && link.credit.isRunningLow());
    }
    envelope
        .setDoneSequence(link.returns.doneThrough(link.receivedSequence))
        .setDoneDelayMs(link.returns.takeDelayMs(scheduler.nowMs()));
  }

  void onDelivered(Link link, Envelope envelope) {
    if (link.credit != null) {
      link.credit.setBacklogged(envelope.getNodeState().getBacklogPercent() > 0);
      describePath(link, link.credit);
      if (envelope.hasDoneSequence()) {
        link.credit.onReturned(envelope.getDoneSequence(), envelope.getDoneDelayMs());
      } else {
        // An earlier build says only what its loop has taken up.
        link.credit.onReturned(envelope.getConfirmsSequence(), envelope.getConfirmDelayMs());
      }
    }
    if (envelope.getCreditSpent() > 0) {
      Returns returns = link.returns;
      boolean isMissed = envelope.getCreditRunsLow();
      returns.onTaken(envelope.getSequence());
      intake.take(
          sequence -> {
            returns.onDone(sequence, scheduler.nowMs());
            if (isMissed) {
              flush.accept(link);
            }
          },
          envelope.getSequence(),
          envelope.getCreditSpent());
    }
  }

  private void describePath(Link link, Credit credit) {
    credit.describePath(
        link.delay.roundTripMs(), directory.isInOwnCluster(link) ? weight : WEIGHT_ACROSS);
  }

  void onReset(Link link) {
    if (link.credit != null) {
      link.credit.forgive();
    }
  }
}
