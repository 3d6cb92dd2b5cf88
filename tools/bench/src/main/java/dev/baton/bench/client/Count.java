package dev.baton.bench.client;

/** What only some runs have to tell. A report names those that are not zero. */
public enum Count {
  TOPICS_EXISTED("topicsExisted", "fresh topics that were said to exist already"),
  TOPICS_RETRIED("topicsRetried", "topics that a retry found created"),
  SKIPPED("skipped", "messages skipped by producers with full pipelines"),
  SCHEDULED("scheduled", "scheduled messages acknowledged"),
  DISTANT("distant", "more, for a month ahead"),
  BACKLOG_BYTES("backlogBytes", "bytes of backlog filled"),
  BACKLOG_UNREAD("backlogUnread", "messages of the backlog unread when the load stopped"),
  COMPACTED("compacted", "times that a reader passed a message which compaction had removed"),
  PROCESSES("processes", "processes of light clients"),
  CPU_MS("cpuMs", "ms of CPU that the load used while timed"),
  PRODUCE_REQUESTS("produceRequests", "produce requests while timed"),
  FETCHES("fetches", "fetches while timed"),
  CONNECTIONS("connections", "connections opened"),
  RECONNECTS("reconnects", "of those after the warm-up, to a node that the client had lost"),
  HANG_UPS("hangUps", "connections that a broker closed or refused after the warm-up"),
  BEHIND_MS("behindMs", "ms in which the load had over 1,000 sockets unread, while timed"),
  METADATA_REQUESTS("metadataRequests", "metadata requests"),
  REQUEST_TIMEOUTS("requestTimeouts", "connections dropped for a request's timeout"),
  RETRIES("retries", "retries of batches"),
  DUPLICATE_SEQUENCES("duplicateSequences", "batches answered with DUPLICATE_SEQUENCE_NUMBER"),
  EPOCH_BUMPS("epochBumps", "producer epochs bumped"),
  STORM_PRODUCERS("stormProducers", "producers cut off by storms"),
  STORM_BATCHES("stormBatches", "batches unanswered when they were cut off"),
  STORM_BATCHES_READ("stormBatchesRead", "of those read already, and so known to be stored"),
  MEMBER_RESTARTS("memberRestarts", "members restarted by churn"),
  REWINDS("rewinds", "rounds of an admin reset and a seek back");

  /** Its name in JSON. */
  public final String key;

  /** What follows the number in text. */
  public final String label;

  Count(String key, String label) {
    this.key = key;
    this.label = label;
  }
}
