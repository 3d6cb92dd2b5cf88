package dev.baton.bench;

import dev.baton.bench.report.ClockOffsets;
import java.util.Optional;

/** What only the brokers' admin ports can tell, as the Kafka protocol has no way to ask. */
public interface AdminPorts {
  /** How the brokers' clocks differ from this host's. Empty if none tells its time. */
  Optional<ClockOffsets> measureClocks() throws InterruptedException;

  /** Has every replica read the partition back from its disk, and says what they found. */
  String verify(String topic, int partition) throws InterruptedException;
}
