package dev.baton.kafka.wire;

/** Starts a request on the protocol loop. */
record Arrival(Client client, Exchange exchange) implements Prefetched {
  @Override
  public void run() {
    client.received(exchange);
  }

  /** A short first pass, before the longer one of the request's own step. */
  long prefetchClient() {
    return client.prefetch() + exchange.version();
  }

  @Override
  public long prefetch() {
    return Prefetched.prefetch(exchange.work);
  }
}
