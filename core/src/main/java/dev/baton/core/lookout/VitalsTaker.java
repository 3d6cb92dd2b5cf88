package dev.baton.core.lookout;

import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Vitals;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;

/** Adds up what a node's replicas show: history left to copy, and consumers' lag. */
record VitalsTaker(Host host, CatalogCopy catalog, Vitals.Builder vitals) {
  void add(Replica replica) {
    if (replica.isDropped() || !(replica.state().content() instanceof DataContent data)) {
      return;
    }
    if (replica.route().getUnreleased() && replica.mayTakePart()) {
      data.histories().forEach(this::addMissing);
    }
    if (replica.leadership() != null) {
      data.commits().all().forEach(commit -> addLag(replica, data, commit));
    }
  }

  /** An estimate: it takes a chunk's records for equal in size, and to lack all after a hole. */
  private void addMissing(History history) {
    for (Chunk chunk : history.chunks()) {
      long from = Math.max(chunk.getFirstOffset(), history.retainedFrom());
      long missing = chunk.getEndOffset() - host.store().firstMissing(history.key(), from);
      if (missing > 0) {
        long bytes = chunk.getBytes() * missing / (chunk.getEndOffset() - chunk.getFirstOffset());
        vitals.setMissingBytes(vitals.getMissingBytes() + bytes);
      }
    }
  }

  private void addLag(Replica replica, DataContent data, Commit commit) {
    long lag = data.endOffset() - Math.max(commit.getOffset(), data.startOffset());
    if (!commit.hasOffset() || lag <= 0) {
      return;
    }
    vitals.setConsumerLagRecords(vitals.getConsumerLagRecords() + lag);
    Topic topic = catalog.topic(replica.id().topic());
    if (topic != null && lag > vitals.getWorstLag().getRecords()) {
      vitals.setWorstLag(
          Vitals.Lag.newBuilder()
              .setGroup(commit.getGroup())
              .setPartition(topic.getName() + "-" + replica.id().index())
              .setRecords(lag));
    }
  }
}
