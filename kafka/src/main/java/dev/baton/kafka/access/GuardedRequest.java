package dev.baton.kafka.access;

import dev.baton.kafka.wire.Exchange;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request's way through the {@link AccessGate}: in to its handler, and out with its answer. */
final class GuardedRequest implements Runnable, Exchange.ResponseFilter {
  private static final Logger LOG = LoggerFactory.getLogger(GuardedRequest.class);

  private final AccessGate gate;
  private final Rules.Rule rule;
  private final Exchange exchange;
  private final Object request;
  private final Runnable handler;

  /** Set once the request has been cut down, since a handler that awaits the catalog runs again. */
  private @Nullable Authorization authorization;

  GuardedRequest(
      AccessGate gate, Rules.Rule rule, Exchange exchange, Object request, Runnable handler) {
    this.gate = gate;
    this.rule = rule;
    this.exchange = exchange;
    this.request = request;
    this.handler = handler;
  }

  @Override
  public void run() {
    Session session = gate.check(exchange.client());
    if (session == null
        || (authorization == null && gate.closeIfExpired(exchange.client(), session))) {
      exchange.finish();
    } else if (authorization != null || screen(session)) {
      handler.run();
    }
  }

  /** Whether anything is left for the handler to do now. */
  private boolean screen(Session session) {
    var found = new Authorization(session, gate.metadataCache(), exchange, request, handler);
    rule.screen(found, request);
    // Clients give up on a refusal, so it must not come from missing an ACL that was just added.
    if (found.needsCurrentCatalog() && exchange.awaitCatalog()) {
      return false;
    }
    if (found.denial() != null && !exchange.isCatalogConfirmed()) {
      gate.log()
          .warn(
              "Closing "
                  + exchange.client().describe()
                  + ": this node cannot reach the catalog, to be sure of denying "
                  + found.denial());
      exchange.client().bar();
      exchange.finish();
      return false;
    }
    if (found.denial() != null) {
      gate.log().warn("Denied " + found.denial() + " to " + exchange.client().describe());
    }
    authorization = found;
    exchange.setResponseFilter(this);
    ApiMessage answer = found.carryOut();
    if (answer != null) {
      exchange.answer(answer);
    }
    return answer == null;
  }

  @Override
  public boolean passes(Object response) {
    if (authorization == null || gate.check(exchange.client()) == null) {
      return false;
    }
    try {
      authorization.amend(response);
      return true;
    } catch (RuntimeException e) {
      // The core may be the caller, and would halt the node over what concerns one client.
      LOG.error("Closing {}: its answer could not be screened", exchange.client().describe(), e);
      exchange.client().bar();
      return false;
    }
  }
}
