package dev.baton.kafka.wire;

import dev.baton.core.port.Scheduler;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Lets a storm of new connections begin a few at a time, in their order. For one client loop only.
 *
 * <p>A producer that reconnects needs some eight round trips to catch up. If thousands do so at
 * once, each trip takes long and they all finish at the end. Here they wait once instead, at their
 * first request, so that round trips stay short for them and for the clients that never left.
 *
 * <p>A handshake lasts until the connection's second request. So the rate follows whichever is
 * behind: this loop, the network or the clients' hosts. See journal/oldest-first.md.
 */
final class Handshakes {
  private final Scheduler scheduler;

  // Each connection, since when.
  private final SequencedMap<Admission.Flow, Long> waiting = new LinkedHashMap<>();
  private final SequencedMap<Admission.Flow, Long> underWay = new LinkedHashMap<>();

  Handshakes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Whether the connection's first request may start. If not, it is let in later. */
  boolean tryBegin(Admission.Flow flow) {
    dev.baton.kafka.fetch.Tune.hello();
    if (waiting.isEmpty()) {
      if (hasRoom()) {
        underWay.put(flow, scheduler.nowMs());
        return true;
      }
      scheduler.after(1, this::letIn);
    }
    waiting.putIfAbsent(flow, scheduler.nowMs());
    return false;
  }

  void end(Admission.Flow flow) {
    underWay.remove(flow);
  }

  private void letIn() {
    while (!waiting.isEmpty() && (hasRoom() || isOldestAsOldAs(waiting, 1500))) {
      Admission.Flow flow = waiting.pollFirstEntry().getKey();
      underWay.put(flow, scheduler.nowMs());
      flow.letIn();
    }
    if (!waiting.isEmpty()) {
      scheduler.after(1, this::letIn);
    }
  }

  private boolean hasRoom() {
    while (!underWay.isEmpty() && isOldestAsOldAs(underWay, dev.baton.kafka.fetch.Tune.v[1])) {
      underWay.pollFirstEntry();
    }
    return underWay.size() < dev.baton.kafka.fetch.Tune.v[0];
  }

  private boolean isOldestAsOldAs(SequencedMap<Admission.Flow, Long> flows, long ageMs) {
    return scheduler.nowMs() - flows.firstEntry().getValue() >= ageMs;
  }
}
