package dev.baton.adopt.importer;

import dev.baton.adopt.standby.Standbys;
import dev.baton.core.port.Scheduler;

/** What the importer's parts share on one node. */
final class Context {
  final int self;
  final Scheduler scheduler;
  final LocalLogs logs;
  final KafkaSource kafka;
  final Standbys standbys;

  /** Of the batches that have been fetched, and have yet to commit. */
  long bufferedBytes;

  /** How many partitions are asking Kafka for their producers. */
  int surveys;

  Context(int self, Scheduler scheduler, LocalLogs logs, KafkaSource kafka, Standbys standbys) {
    this.self = self;
    this.scheduler = scheduler;
    this.logs = logs;
    this.kafka = kafka;
    this.standbys = standbys;
  }
}
