package dev.baton.bench.timing;

/** What a message is waiting for, as far as its client can see. */
public enum Stage {
  SEND_DELAY("send delay"),
  STOCK_CLIENT("in the stock client"),
  QUEUED("lingering or behind earlier batches"),
  PRODUCER_ID("producer id"),
  METADATA("metadata"),
  CONNECT("connect"),
  WINDOW("behind requests in flight"),
  /** For a fetch this includes any wait for the write, since a broker holds the fetch till then. */
  IN_FLIGHT("in flight"),
  BACK_OFF("back-off"),
  COMMIT("held for a commit"),
  POSITION("fetching the group's commit"),
  /** Before the steps that are remembered, or before this member had the partition. */
  EARLIER("earlier requests");

  public final String label;

  Stage(String label) {
    this.label = label;
  }
}
