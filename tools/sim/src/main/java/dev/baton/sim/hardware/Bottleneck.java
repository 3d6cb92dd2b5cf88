package dev.baton.sim.hardware;

import dev.baton.sim.world.Timeline;

/** One way through a network card or a link: a queue that drops what does not fit. */
final class Bottleneck {
  static final long DROPPED = -1;

  final Meter meter;
  private final Timeline timeline;
  private final long bufferMicros;
  private double microsPerPacket;
  private double microsPerByte;
  private double busyUntilMicros;
  private long drops;

  Bottleneck(Timeline timeline, Meter meter, long bufferMicros) {
    this.timeline = timeline;
    this.meter = meter;
    this.bufferMicros = bufferMicros;
  }

  /** A packet takes the sum of both times. Either rate may be infinite. */
  void limit(double packetsPerSecond, double bytesPerSecond) {
    microsPerPacket = 1e6 / packetsPerSecond;
    microsPerByte = 1e6 / bytesPerSecond;
  }

  boolean isLimited() {
    return microsPerPacket + microsPerByte > 0;
  }

  long queueMicros() {
    return (long) Math.max(0, busyUntilMicros - timeline.nowMicros());
  }

  long drops() {
    return drops;
  }

  /** Gives the time until so many packets of that size have passed, or {@link #DROPPED}. */
  long pass(int packets, long bytesEach, Amounts purposes) {
    if (queueMicros() > bufferMicros) {
      drops++;
      return DROPPED;
    }
    double micros = packets * (microsPerPacket + bytesEach * microsPerByte);
    meter.count(purposes, micros);
    busyUntilMicros = Math.max(busyUntilMicros, (double) timeline.nowMicros()) + micros;
    return queueMicros();
  }
}
