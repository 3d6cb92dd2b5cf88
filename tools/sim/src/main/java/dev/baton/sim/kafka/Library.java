package dev.baton.sim.kafka;

import org.apache.kafka.common.protocol.ApiKeys;

/** A client library, as the port can tell it: by its name, and by the versions of its requests. */
public enum Library {
  /** It uses KIP-890's second version, in which each transaction has an epoch of its own. */
  JAVA_4("apache-kafka-java", "4.4.0", 12, 5, -1, 5, 5),
  JAVA_2("apache-kafka-java", "2.8.2", 9, 4, 3, 3, 3),
  LIBRDKAFKA("librdkafka", "2.8.0", 10, 4, 0, 3, 1),

  /** It gives no name, never repeats EndTxn, and cannot raise its own epoch. */
  KAFKAJS("", "", 7, 1, 1, 1, 1);

  final String software;
  final String release;
  private final int produce;
  private final int init;
  private final int add;
  private final int offsets;
  private final int end;

  Library(String software, String release, int produce, int init, int add, int offsets, int end) {
    this.software = software;
    this.release = release;
    this.produce = produce;
    this.init = init;
    this.add = add;
    this.offsets = offsets;
    this.end = end;
  }

  /** Whether it tells the coordinator of each partition and group before it writes there. */
  boolean enrols() {
    return add >= 0;
  }

  short version(ApiKeys api) {
    return (short)
        switch (api) {
          case PRODUCE -> produce;
          case INIT_PRODUCER_ID -> init;
          case ADD_PARTITIONS_TO_TXN, ADD_OFFSETS_TO_TXN -> add;
          case TXN_OFFSET_COMMIT -> offsets;
          case END_TXN -> end;
          case API_VERSIONS -> 3;
          case FIND_COORDINATOR -> this == KAFKAJS ? 2 : 3;
          case METADATA -> this == KAFKAJS ? 6 : 11;
          case FETCH -> this == KAFKAJS ? 11 : 12;
          case LIST_OFFSETS -> this == KAFKAJS ? 3 : 6;
          case OFFSET_FETCH -> 7;
          case CONSUMER_GROUP_HEARTBEAT, DELETE_RECORDS -> 1;
          default -> throw new IllegalArgumentException("no simulated client sends " + api);
        };
  }
}
