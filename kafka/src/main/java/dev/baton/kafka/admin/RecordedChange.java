package dev.baton.kafka.admin;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.OperatorAction.Outcome;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a change only once the realm has durably recorded who asked. So a crash can leave an entry
 * without an outcome, but never a change without an entry.
 */
final class RecordedChange {
  private static final Logger LOG = LoggerFactory.getLogger(RecordedChange.class);

  /** Kafka's name for a client that has not logged in. */
  private static final String ANONYMOUS = "ANONYMOUS";

  private RecordedChange() {}

  static void make(
      Mirror broker,
      Exchange exchange,
      Map<String, String> subject,
      Mirror.Question<Reply> change,
      Consumer<Reply> done) {
    OperatorAction action = describe(exchange, subject);
    broker.ask((core, answer) -> make(core, action, change, answer), done);
  }

  private static void make(
      Broker broker, OperatorAction action, Mirror.Question<Reply> change, Consumer<Reply> done) {
    Consumer<Reply> conclude =
        reply ->
            broker.audit(
                action.toBuilder().setOutcome(outcomeOf(reply)).build(), _ -> done.accept(reply));
    broker.audit(
        action,
        Replies.then(
            _ -> {
              LOG.info(
                  "Carrying out {} for {} at {} {}",
                  action.getRequest(),
                  action.getOperator(),
                  action.getHost(),
                  action.getBody());
              change.ask(broker, conclude);
            },
            done));
  }

  private static OperatorAction describe(Exchange exchange, Map<String, String> subject) {
    Client.Login login = exchange.client().login();
    String clientId = Objects.requireNonNullElse(exchange.header().clientId(), "");
    var body = new StringJoiner(",", "{", "}");
    new TreeMap<>(subject)
        .forEach((name, value) -> body.add(field(name, "%.255s".formatted(value))));
    body.add(field("clientId", "%.100s".formatted(clientId)));
    return OperatorAction.newBuilder()
        .setId(ThreadLocalRandom.current().nextLong())
        .setOperator(login == null ? ANONYMOUS : login.user().replaceAll("\\p{C}", "?"))
        .setHost(exchange.client().address().getHostAddress())
        .setRequest(exchange.header().apiKey().name)
        .setBody(body.toString())
        .build();
  }

  private static String field(String name, String value) {
    return "\"%s\":\"%s\"".formatted(name, value.replaceAll("[^ -~]|[\"\\\\]", "?"));
  }

  private static Outcome outcomeOf(Reply reply) {
    return switch (reply.getStatus()) {
      case OK -> Outcome.DONE;
      case REFUSED -> Outcome.DENIED;
      case NO_LEADER -> Outcome.POSTPONED;
      default -> Outcome.UNKNOWN;
    };
  }
}
