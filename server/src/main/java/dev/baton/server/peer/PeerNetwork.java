package dev.baton.server.peer;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.port.Network;
import dev.baton.core.proto.Envelope;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.ProtocolLoop;
import dev.baton.server.net.RateLimitedLog;
import dev.baton.server.net.Secret;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Sends envelopes, over one connection for each address. It belongs to the protocol loop, and its
 * sockets may belong to another.
 */
public final class PeerNetwork implements Network {
  private static final int MAX_QUEUED_ENVELOPES = 256;
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final long MIN_BACKOFF_MS = 10;
  private static final long MAX_BACKOFF_MS = 100;

  /** For a fault that only an operator can mend, such as a wrong secret. */
  private static final long MISTAKE_BACKOFF_MS = 1_000;

  /** A connection whose node does not hear this one is replaced in two steps of this length. */
  static final long UNHEARD_STEP_MS = 2_000;

  private final ProtocolLoop loop;
  private final Dialer dialer;
  private final EnvelopeCodec codec = new EnvelopeCodec();
  private final RateLimitedLog warnings =
      new RateLimitedLog(LoggerFactory.getLogger(PeerNetwork.class));
  private final Map<String, Link> links = new HashMap<>();

  /** Connections start from {@code localAddress}, or else from the one that the system picks. */
  public PeerNetwork(
      ProtocolLoop loop,
      EventLoop sockets,
      Secret secret,
      Encryption encryption,
      Optional<InetAddress> localAddress) {
    this.loop = loop;
    this.dialer =
        new Dialer(sockets, Handshake.Purpose.LINK, secret, encryption, localAddress, loop::fail);
  }

  @Override
  public void send(String peerAddress, EncodedEnvelope envelope) {
    if (envelope.size() > EnvelopeCodec.MAX_BODY_BYTES) {
      warnings.warn(
          "Dropped an envelope of over "
              + EnvelopeCodec.MAX_BODY_BYTES
              + " bytes for "
              + peerAddress);
    } else if (!loop.isShuttingDown()) {
      links.computeIfAbsent(peerAddress, Link::new).send(envelope);
    }
  }

  /**
   * The way to one address.
   *
   * <pre>
   * state        an envelope is          left for
   * idle         queued                  dialling, by that envelope
   * dialling     queued, up to a limit   open, or backing off, which drops the queue
   * open         written                 idle, when the connection closes or falls too far behind
   * backing off  dropped                 idle, in time
   * </pre>
   */
  private final class Link {
    private final String address;
    private final List<EncodedEnvelope> queue = new ArrayList<>();
    private long queuedBytes;
    private @Nullable Channel channel;
    private boolean dialling;
    private long backoffMs;
    private long backoffEndMs;
    private @Nullable Future<Channel> spare;
    private long nextStepMs = Long.MAX_VALUE;

    Link(String address) {
      this.address = address;
    }

    void send(EncodedEnvelope envelope) {
      if (channel != null && channel.isActive()) {
        write(inUse(channel, envelope.header()), envelope);
        return;
      }
      if (!dialling && loop.nowMs() >= backoffEndMs) {
        dial();
      }
      if (dialling && queue.size() < MAX_QUEUED_ENVELOPES && queuedBytes < MAX_QUEUED_BYTES) {
        queue.add(envelope.copy());
        queuedBytes += envelope.size();
      }
    }

    /**
     * An open connection can lead nowhere: its IP address may have passed to another node, or a
     * proxy may have lost its far end. The only sign is that a known node goes on being greeted.
     * The old connection closes only once a spare has long been open, since a node that was merely
     * paused would take that close for a crash.
     */
    private Channel inUse(Channel open, Envelope header) {
      if (!header.hasHello() || header.getToIncarnation() == 0) {
        dropSpare();
        return open;
      }
      long nowMs = loop.nowMs();
      if (nowMs < nextStepMs) {
        nextStepMs = Math.min(nextStepMs, nowMs + UNHEARD_STEP_MS);
        return open;
      }
      nextStepMs = nowMs + UNHEARD_STEP_MS;
      if (spare != null && !spare.isDone()) {
        return open;
      }
      Channel fresh = spare == null ? null : spare.getNow();
      if (fresh == null || !fresh.isActive()) {
        spare = dialer.dial(address);
        return open;
      }
      if (!open.remoteAddress().equals(fresh.remoteAddress())) {
        warnings.warn(
            "The peer at %s did not hear this node at %s, and is now tried at %s"
                .formatted(address, open.remoteAddress(), fresh.remoteAddress()));
      }
      spare = null;
      channel = fresh;
      var _ = open.close();
      return fresh;
    }

    private void dropSpare() {
      nextStepMs = Long.MAX_VALUE;
      Future<Channel> unused = spare;
      if (unused != null) {
        spare = null;
        unused.addListener(
            _ -> {
              if (unused.isSuccess()) {
                var _ = unused.getNow().close();
              }
            });
      }
    }

    private void write(Channel open, EncodedEnvelope envelope) {
      if (open.isWritable()) {
        var _ = open.writeAndFlush(codec.encode(envelope, open.alloc()), open.voidPromise());
      } else if (open.isActive()) {
        warnings.warn(
            "Closed the connection to %s, which was over %d bytes behind"
                .formatted(address, Dialer.MAX_BACKLOG_BYTES));
        var _ = open.close();
      }
    }

    private void dial() {
      dropSpare();
      dialling = true;
      channel = null;
      var attempt = dialer.dial(address);
      attempt.addListener(
          _ -> LoopBridge.run(loop, () -> dialled(attempt.getNow(), attempt.cause())));
    }

    private void dialled(@Nullable Channel opened, @Nullable Throwable failure) {
      dialling = false;
      channel = opened;
      if (opened != null) {
        backoffMs = 0;
        queue.forEach(envelope -> write(opened, envelope));
      } else if (failure instanceof PeerException || failure instanceof SSLException) {
        warnings.warn("Cannot use the peer at " + address + ": " + failure.getMessage());
        backoffMs = MISTAKE_BACKOFF_MS;
      } else {
        backoffMs = Math.clamp(backoffMs * 2, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
      }
      backoffEndMs = loop.nowMs() + backoffMs;
      queue.clear();
      queuedBytes = 0;
    }
  }
}
