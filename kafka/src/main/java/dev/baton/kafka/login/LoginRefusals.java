package dev.baton.kafka.login;

import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.ConnectionPhase;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.RefusalLog;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.Errors;

/** The two ways to end a login that has not succeeded. */
record LoginRefusals(Mirror mirror, LoopCounters counters, RefusalLog log) {
  /** Slows guessing down. */
  private static final long FAILURE_DELAY_MS = 100;

  void fail(Exchange exchange, String logged, String told) {
    Client client = exchange.client();
    counters.countFailedLogin();
    log.warn(logged);
    var refusal =
        new SaslAuthenticateResponseData()
            .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
            .setErrorMessage("Authentication failed: " + told);
    boolean bare = client.phase() == ConnectionPhase.BARE_TOKENS;
    client.closeAfterAnswers();
    mirror
        .scheduler()
        .after(FAILURE_DELAY_MS, bare ? exchange::finish : () -> exchange.answer(refusal));
  }

  /** A client takes a failed login as final, but tries elsewhere after a disconnect. */
  void disconnect(Exchange exchange, String cause) {
    log.warn("Closing " + exchange.client().describe() + ": " + cause);
    exchange.client().bar();
    exchange.finish();
  }
}
