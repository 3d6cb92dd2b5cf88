package dev.baton.kafka.produce;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.wire.Exchange;

/** What one request's connection and library show of the sequences missing before its batches. */
record SequenceGaps(Mirror mirror, Redirects redirects, Exchange exchange) {
  enum Remedy {
    /** The producer sends the batch again. By then the gap has closed, or the batch can resume. */
    RETRY,

    /** The answers to the connection's earlier requests will show. */
    WAIT,
    /** The partition goes on from this batch. */
    RESUME,

    /** Nothing can fill the gap, and the producer recovers only once it is told. */
    REFUSE
  }

  /** What the partition is told with a batch that has just arrived. */
  Predecessor onSent(Topic topic, PartitionId partition, Records batch) {
    Predecessor known = exchange.client().refusedBatches().onSent(partition, batch);
    if (known == Predecessor.NONE) {
      known = reasonToResume(topic, partition, batch);
    }
    return known == Predecessor.UNKNOWN && skipsSequences(batch) ? Predecessor.REFUSED : known;
  }

  /** Only a deleted topic or a recovery gives one. Otherwise it is {@code UNKNOWN}. */
  Predecessor reasonToResume(Topic topic, PartitionId partition, Records batch) {
    Route route = mirror.route(partition);
    if (route != null && route.getRecovered()) {
      return Predecessor.LOST;
    }
    return ProducerRanges.cover(
            topic.getFormerProducersList(), batch.getProducerId(), batch.getProducerEpoch())
        ? Predecessor.NONE
        : Predecessor.UNKNOWN;
  }

  /** A gap is the producer's own only once no deleted topic or recovery can explain it. */
  Remedy remedyFor(Topic topic, PartitionId partition, Records sent, Reply gap) {
    if (failsTransaction(sent) && !exchange.isNextToBeAnswered() && !exchange.client().isClosed()) {
      return Remedy.WAIT;
    }
    Predecessor reason = reasonToResume(topic, partition, sent);
    if (gap.getKnowsProducer()
        || reason == Predecessor.UNKNOWN
        || reason == sent.getPredecessor()) {
      return isReal(partition, sent) ? Remedy.REFUSE : Remedy.RETRY;
    }
    // A retry can stop Sarama. It needs none, as it never has earlier batches at another node.
    return skipsSequences(sent) && isOldest(partition, sent) ? Remedy.RESUME : Remedy.RETRY;
  }

  /**
   * Whether its producer skips the sequences of a batch that fails. Outside a transaction, the
   * first failure starts a new epoch instead.
   */
  boolean leavesGaps(Records batch) {
    return (batch.getProducerEpoch() > 0 || batch.hasTransactional()) && has(Trait.LEAVES_GAPS);
  }

  /**
   * Whether a gap must fail this batch for good, like all others behind it. librdkafka never sends
   * a batch that it queues again during an abort, and yet waits for it.
   */
  boolean failsTransaction(Records batch) {
    return batch.hasTransactional() && has(Trait.DIES_OUT_OF_SEQUENCE);
  }

  boolean renumbersInFlight(Records batch) {
    return !batch.hasTransactional() && has(Trait.RENUMBERS_IN_FLIGHT);
  }

  /** Whether a gap before the batch must be reported with no wait or retry. */
  private boolean skipsSequences(Records batch) {
    return batch.getProducerEpoch() > 0 && has(Trait.SKIPS_SEQUENCES);
  }

  /** A producer sends its oldest batch first, so nothing can fill a gap before that one. */
  private boolean isReal(PartitionId partition, Records batch) {
    Route route = mirror.route(partition);
    return skipsSequences(batch)
        || ((leavesGaps(batch) || (renumbersInFlight(batch) && batch.getProducerEpoch() > 0))
            && route != null
            && redirects.isLedHere(route)
            && isOldest(partition, batch));
  }

  private boolean isOldest(PartitionId partition, Records batch) {
    return exchange.isNextToBeAnswered()
        && exchange.client().refusedBatches().isOldest(partition, batch);
  }

  private boolean has(Trait trait) {
    return exchange.client().profile().has(trait);
  }
}
