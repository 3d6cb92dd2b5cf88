package dev.baton.core.leg;

import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.LegNotice;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import org.jspecify.annotations.Nullable;

/**
 * Tells the members of a new leg about its seal until the leg is known to be open. Every node that
 * knows the seal does so, since the leader that committed it may have died before telling anyone.
 */
final class SealNotices {
  private static final long FIRST_DELAY_MS = 100;
  private static final long LAST_DELAY_MS = 1_600;

  private final Replica replica;
  private Scheduler.@Nullable Timer timer;

  SealNotices(Replica replica) {
    this.replica = replica;
  }

  void restart() {
    stop();
    repeatAfter(FIRST_DELAY_MS);
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void repeatAfter(long delayMs) {
    if (isNeeded()) {
      timer = replica.host().scheduler().after(delayMs, () -> notice(delayMs));
    }
  }

  private void notice(long delayMs) {
    if (isNeeded()) {
      replica.sendToMembers(PeerMessage.newBuilder().setLegNotice(LegNotice.getDefaultInstance()));
    }
    repeatAfter(Math.min(delayMs * 2, LAST_DELAY_MS));
  }

  private boolean isNeeded() {
    Route own = replica.route();
    Route latest = replica.host().routes().get(replica.id());
    return !own.getOpen() && (latest == null || latest.getVersion() <= own.getVersion());
  }
}
