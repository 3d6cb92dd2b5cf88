package dev.baton.core.stripe;

import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.NodeStats;

/** Passes on what forked code reports after the join. */
record StripedObserver(Stripes stripes, Observer observer) implements Observer {
  @Override
  public void on(Event event, PartitionId partition) {
    stripes.onLoop(() -> observer.on(event, partition));
  }

  @Override
  public void timed(Timing timing, long ms) {
    stripes.onLoop(() -> observer.timed(timing, ms));
  }

  @Override
  public void log(String message) {
    stripes.onLoop(() -> observer.log(message));
  }

  @Override
  public void warn(String message) {
    stripes.onLoop(() -> observer.warn(message));
  }

  @Override
  public void applied(PartitionId partition, long index, EncodedEntry entry) {
    observer.applied(partition, index, entry);
  }

  @Override
  public void measured(NodeState state) {
    observer.measured(state);
  }

  @Override
  public void copied(long bytes) {
    observer.copied(bytes);
  }

  @Override
  public void addStats(NodeStats.Builder stats, Runnable done) {
    observer.addStats(stats, done);
  }

  @Override
  public void leading(PartitionId partition, long leg, long term) {
    observer.leading(partition, leg, term);
  }

  @Override
  public void stageChanged(NodeState.Stage stage) {
    observer.stageChanged(stage);
  }

  @Override
  public void refused(String reason) {
    observer.refused(reason);
  }
}
