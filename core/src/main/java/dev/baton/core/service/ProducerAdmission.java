package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.ProducerTable;
import org.jspecify.annotations.Nullable;

/**
 * A leader's care of its partition's producer table. It measures the time by which producers age,
 * has idle ones forgotten when room is short, and turns new ones away while there is none.
 */
final class ProducerAdmission {
  /** Finding the idlest takes a pass over the table, so this share of it goes at once. */
  private static final int FORGET_ONE_IN = 8;

  /** How often a table is searched in vain while its youngest producer grows old enough. */
  private static final int SEARCHES_PER_KEPT_TIME = 60;

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final ProducerBudget budget;
  private final ProducerLimits limits;
  private int share;
  private long timedAtMs;
  private long nextSearchMs = Long.MIN_VALUE;

  ProducerAdmission(Host host, Replica replica, Leadership term, ProducerBudget budget) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.budget = budget;
    limits = budget.limits();
    share = budget.shareOf(replica.route());
    timedAtMs = host.scheduler().nowMs();
    budget.add(this);
    term.whenEnded(() -> budget.remove(this));
  }

  /** The time since the last call, for an entry that is about to be proposed. */
  long takeElapsedMs() {
    return takeElapsedMs(host.scheduler().nowMs());
  }

  long takeElapsedMs(long nowMs) {
    long elapsedMs = nowMs - timedAtMs;
    timedAtMs += elapsedMs;
    return elapsedMs;
  }

  boolean keepsIdle() {
    return host.directory().nodeState().getFeatureLevel() >= FeatureLevel.IDLE_PRODUCERS;
  }

  /** The answer for a new producer that there is no room for, or null. */
  @Nullable Reply refusal(long id, int epoch) {
    ProducerTable table = table();
    // Each entry that has yet to be folded may be another newcomer's.
    long atMost = table.size() + term.lastIndex() - replica.state().index();
    if (atMost < Math.min(share, limits.perPartition()) || !table.isNewcomer(id, epoch)) {
      return null;
    }
    forgetIdle();
    host.observer().on(Observer.Event.PRODUCER_REFUSED, replica.id());
    return Replies.of(
        Status.OVERLOADED,
        "the partition has no room for a new idempotent producer until one of its "
            + table.size()
            + " has been idle for an hour");
  }

  /** Gives back what is over the share, as other partitions of those nodes may need it. */
  void review() {
    share = budget.shareOf(replica.route());
    if (table().size() > share) {
      forgetIdle();
    }
  }

  /** Even an entry that finds nobody is of use: it records time that a new leader cannot know. */
  private void forgetIdle() {
    if (host.scheduler().nowMs() < nextSearchMs) {
      return;
    }
    nextSearchMs = Long.MAX_VALUE;
    var order =
        ForgetProducers.newBuilder()
            .setKeepsIdle(keepsIdle())
            .setElapsedMs(takeElapsedMs())
            .setIdleMs(limits.keptMs())
            .setAtMost(Math.ceilDiv(table().size(), FORGET_ONE_IN));
    int level = order.getKeepsIdle() ? FeatureLevel.IDLE_PRODUCERS : FeatureLevel.FENCES;
    term.propose(
        Entry.newBuilder().setFeatureLevel(level).setForgetProducers(order),
        reply -> {
          if (Replies.isOk(reply)) {
            host.observer().on(Observer.Event.PRODUCERS_FORGOTTEN, replica.id());
            nextSearchMs = Long.MIN_VALUE;
          } else {
            searchLater();
          }
        });
  }

  private void searchLater() {
    nextSearchMs = host.scheduler().nowMs() + limits.keptMs() / SEARCHES_PER_KEPT_TIME;
  }

  private ProducerTable table() {
    return replica.state().data().producers();
  }
}
