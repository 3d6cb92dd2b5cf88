package dev.baton.control.inquiry;

import dev.baton.core.model.ProducerPosition;
import dev.baton.core.proto.Finding;
import java.util.List;
import java.util.Optional;

/** What a node tells another of a partition's producers, for a client of that other node. */
public final class ProducerFindings {
  private ProducerFindings() {}

  static Finding.Builder of(List<ProducerPosition> producers) {
    Finding.Producers.Builder all = Finding.Producers.newBuilder();
    for (ProducerPosition producer : producers) {
      var position =
          Finding.Producers.Position.newBuilder()
              .setId(producer.id())
              .setEpoch(producer.epoch())
              .setLastSequence(producer.lastSequence())
              .setOpenFrom(producer.openFrom());
      all.addPositions(
          producer.transaction() == null
              ? position
              : position.setTransaction(producer.transaction()));
    }
    return Finding.newBuilder().setProducers(all);
  }

  public static Optional<List<ProducerPosition>> producersIn(Finding finding) {
    return Optional.of(finding)
        .filter(Finding::hasProducers)
        .map(
            it ->
                it.getProducers().getPositionsList().stream()
                    .map(ProducerFindings::positionOf)
                    .toList());
  }

  private static ProducerPosition positionOf(Finding.Producers.Position told) {
    return new ProducerPosition(
        told.getId(),
        told.getEpoch(),
        told.getLastSequence(),
        told.hasTransaction() ? told.getTransaction() : null,
        told.getOpenFrom());
  }
}
