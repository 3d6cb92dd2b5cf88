package dev.baton.sim.hardware;

import dev.baton.sim.world.Timeline;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;

/**
 * One direction of a TCP connection. Its window halves at a loss, as Reno's does, so streams share
 * a full queue about equally however much each has to send. A lost packet is sent again once a
 * later one has arrived, or else after a timeout that doubles.
 */
final class TcpStream {
  /**
   * @param back the queues that acknowledgements wait in, though they add nothing to them
   */
  record Way(List<Bottleneck> hops, List<Bottleneck> back, long delayMicros, int packetBytes) {
    long queueMicros() {
      return waitIn(hops) + waitIn(back);
    }

    private static long waitIn(List<Bottleneck> queues) {
      long micros = 0;
      for (Bottleneck queue : queues) {
        micros += queue.queueMicros();
      }
      return micros;
    }
  }

  // Linux's defaults.
  private static final int FIRST_WINDOW_PACKETS = 10;
  private static final long SEND_BUFFER_BYTES = 4 << 20;
  private static final long MIN_TIMEOUT_MICROS = 200_000;
  private static final long HANDSHAKE_TIMEOUT_MICROS = 1_000_000;
  private static final int MAX_DOUBLINGS = 9;

  private static final int HEADER_BYTES = 66;

  private record Message(long end, Amounts purposes, Runnable arrival) {}

  private static final class Packet {
    final long end;
    final long bytes;
    final Amounts purposes;
    long order;
    int timeouts;
    boolean arrived;
    long acknowledgedAtMicros = Long.MAX_VALUE;

    Packet(long end, long bytes, Amounts purposes) {
      this.end = end;
      this.bytes = bytes;
      this.purposes = purposes;
    }
  }

  private final Timeline timeline;
  private final Way way;
  private final int connections;
  private final Queue<Message> undelivered = new ArrayDeque<>(2);
  private final Queue<Message> unsent = new ArrayDeque<>(2);
  private final Queue<Packet> unacknowledged = new ArrayDeque<>(2);
  private final Deque<Packet> awaited = new ArrayDeque<>(2);
  private final List<Packet> lost = new ArrayList<>(0);
  private Runnable onPart = () -> {};

  // Positions in the stream: acknowledged <= received <= sent <= written.
  private long acknowledged;
  private long received;
  private long sent;
  private long written;

  private long transmissions;
  private double window = FIRST_WINDOW_PACKETS;
  private double slowStartEnd = Double.POSITIVE_INFINITY;

  /** Losses up to here are of a window that has already been halved. */
  private long halvedAt;

  private long stalledUntilMicros;
  private boolean wakeDue;
  private boolean closed;

  /** It stands for so many connections that do the same. */
  TcpStream(Timeline timeline, Way way, int connections) {
    this.timeline = timeline;
    this.way = way;
    this.connections = connections;
  }

  /** The listener hears of each packet that leaves a message unfinished. */
  void onPart(Runnable listener) {
    onPart = listener;
  }

  /** With no bytes, it arrives with what was sent before it, or at once if all that has. */
  void send(long bytes, Amounts purposes, Runnable arrival) {
    if (bytes == 0 && undelivered.isEmpty()) {
      timeline.afterMicros(way.delayMicros, arrival);
      return;
    }
    written += bytes;
    var message = new Message(written, purposes, arrival);
    undelivered.add(message);
    if (bytes > 0) {
      unsent.add(message);
      sendWhatFits();
    }
  }

  void stall(long micros) {
    stalledUntilMicros = timeline.nowMicros() + micros;
  }

  boolean isIdle() {
    return undelivered.isEmpty();
  }

  long bytesBeyondBuffer() {
    return Math.max(0, written - received - SEND_BUFFER_BYTES);
  }

  /** Nothing more arrives. */
  void close() {
    closed = true;
  }

  private void sendWhatFits() {
    takeAcknowledgements();
    while (sent < written
        && unacknowledged.size() < window
        && sent - acknowledged < SEND_BUFFER_BYTES) {
      long bytes = Math.min(written - sent, way.packetBytes);
      sent += bytes;
      var packet = new Packet(sent, bytes, unsent.element().purposes);
      while (!unsent.isEmpty() && unsent.element().end <= sent) {
        unsent.remove();
      }
      unacknowledged.add(packet);
      awaited.add(packet);
      transmit(packet);
    }
    wakeForAcknowledgement();
  }

  private void takeAcknowledgements() {
    boolean isInUse = sent < written && unacknowledged.size() >= window / 2;
    while (!unacknowledged.isEmpty()
        && unacknowledged.element().acknowledgedAtMicros <= timeline.nowMicros()) {
      acknowledged = unacknowledged.remove().end;
      if (isInUse && acknowledged > halvedAt) {
        window += window < slowStartEnd ? 1 : 1 / window;
      }
    }
  }

  private void wakeForAcknowledgement() {
    if (wakeDue || sent == written || unacknowledged.element().end > received) {
      return;
    }
    wakeDue = true;
    timeline.afterMicros(
        Math.max(0, unacknowledged.element().acknowledgedAtMicros - timeline.nowMicros()),
        () -> {
          wakeDue = false;
          sendWhatFits();
        });
  }

  private void transmit(Packet packet) {
    if (!closed) {
      packet.order = ++transmissions;
      travel(packet, 0, way.delayMicros + Math.max(0, stalledUntilMicros - timeline.nowMicros()));
    }
  }

  private void travel(Packet packet, int firstHop, long delayMicros) {
    for (int i = firstHop; i < way.hops.size(); i++) {
      Bottleneck hop = way.hops.get(i);
      if (hop.isLimited()) {
        long micros = hop.pass(connections, packet.bytes + HEADER_BYTES, packet.purposes);
        int nextHop = i + 1;
        if (micros == Bottleneck.DROPPED) {
          lose(packet);
        } else {
          timeline.afterMicros(micros + delayMicros, () -> travel(packet, nextHop, 0));
        }
        return;
      }
    }
    if (delayMicros > 0) {
      timeline.afterMicros(delayMicros, () -> arrive(packet));
    } else {
      arrive(packet);
    }
  }

  private void lose(Packet packet) {
    lost.add(packet);
    long order = packet.order;
    long timeoutMicros =
        acknowledged + received == 0 && connectsWith(packet)
            ? HANDSHAKE_TIMEOUT_MICROS
            : MIN_TIMEOUT_MICROS + 2 * way.delayMicros + way.queueMicros();
    timeline.afterMicros(
        timeoutMicros << Math.min(packet.timeouts, MAX_DOUBLINGS),
        () -> {
          if (packet.order == order && lost.remove(packet)) {
            packet.timeouts++;
            sendAgain(packet);
            window = 1;
          }
        });
  }

  private static boolean connectsWith(Packet packet) {
    return packet.end == 1;
  }

  private void sendAgain(Packet packet) {
    if (packet.end > halvedAt) {
      halvedAt = sent;
      slowStartEnd = Math.max(2, window / 2);
      window = slowStartEnd;
    }
    transmit(packet);
  }

  private void arrive(Packet packet) {
    packet.arrived = true;
    long backMicros = way.delayMicros + Way.waitIn(way.back);
    for (int i = lost.size() - 1; i >= 0; i--) {
      if (lost.get(i).order < packet.order) {
        Packet missed = lost.remove(i);
        timeline.afterMicros(backMicros, () -> sendAgain(missed));
      }
    }
    long before = received;
    while (!awaited.isEmpty() && awaited.element().arrived) {
      awaited.element().acknowledgedAtMicros = timeline.nowMicros() + backMicros;
      received = awaited.remove().end;
    }
    boolean isPart = received > before;
    while (!closed && !undelivered.isEmpty() && undelivered.element().end <= received) {
      isPart = false;
      undelivered.remove().arrival.run();
    }
    if (isPart && !closed) {
      onPart.run();
    }
    wakeForAcknowledgement();
  }
}
