package dev.baton.core.peer;

import static dev.baton.core.peer.Peers.HEARTBEAT_MS;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.port.Network;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.TransferRequest;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/**
 * Stands in for the heartbeats while the protocol loop is in a long turn. Its peers would take that
 * for a death, and their elections would add to the overload that has just begun.
 *
 * <p>A frozen or cut-off process sends no notices either, so its failover is as quick as ever. They
 * end after a while, so a loop that hangs is given up too.
 */
public final class BusyNotices implements Network {
  /** How often {@link #check} is to be called, on a thread other than the protocol loop. */
  public static final long CHECK_MS = HEARTBEAT_MS / 2;

  private static final long FIRST_AFTER_MS = 2 * HEARTBEAT_MS;

  /** With the silence that follows, it is what a peer that is short of CPU gets. */
  private static final long LAST_AFTER_MS = 10 * HEARTBEAT_MS;

  /** Each may need a connection, and a large cluster's controller is watched by every node. */
  private static final int MAX_PEERS = 64;

  private static final class Watcher {
    final TransferRequest notice;
    volatile long sentAtMs;

    Watcher(Envelope first, long nowMs) {
      notice = TransferRequest.newBuilder().setBusySender(first.getFrom()).build();
      sentAtMs = nowMs;
    }
  }

  private final Network network;
  private final BiConsumer<String, TransferRequest> tell;
  private final LongSupplier clockMs;
  private final Map<String, Watcher> watchers = new ConcurrentHashMap<>();

  public BusyNotices(
      Network network, BiConsumer<String, TransferRequest> tell, LongSupplier clockMs) {
    this.network = network;
    this.tell = tell;
    this.clockMs = clockMs;
  }

  @Override
  public void send(String peerAddress, EncodedEnvelope envelope) {
    Envelope header = envelope.header();
    long nowMs = clockMs.getAsLong();
    if (header.getHearsYou() && header.getRestBeats() == 0) {
      watchers.computeIfAbsent(peerAddress, _ -> new Watcher(header, nowMs)).sentAtMs = nowMs;
    } else if (header.getToIncarnation() != 0) {
      watchers.remove(peerAddress);
    }
    network.send(peerAddress, envelope);
  }

  public void check() {
    long nowMs = clockMs.getAsLong();
    watchers.entrySet().stream()
        .filter(it -> isDue(nowMs - it.getValue().sentAtMs))
        .limit(MAX_PEERS)
        .forEach(it -> tell.accept(it.getKey(), it.getValue().notice));
  }

  private static boolean isDue(long silentMs) {
    return silentMs >= FIRST_AFTER_MS && silentMs <= LAST_AFTER_MS;
  }
}
