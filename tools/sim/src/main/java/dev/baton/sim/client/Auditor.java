package dev.baton.sim.client;

import dev.baton.core.api.Audit;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.Reply;
import dev.baton.sim.check.AuditIsKept;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Records actions through one node, as the admin API does, and lists them through others. */
final class Auditor {
  /** Fewer than the catalog keeps. */
  private static final int MAX_ACTIONS = 500;

  private final Clients clients;
  private final AuditIsKept check;

  Auditor(Clients clients) {
    this.clients = clients;
    check = clients.checks().audit;
  }

  boolean hasRoom() {
    return check.actions() < MAX_ACTIONS;
  }

  void save(Connection through, Consumer<Optional<Reply>> next) {
    int id = check.nextAction();
    var action = OperatorAction.newBuilder().setId(id).setRequest("#" + id).build();
    through.<Reply>ask(
        "record " + action.getRequest(),
        (server, done) -> server.audit().save(action, done),
        _ -> {},
        reply -> {
          if (reply.filter(Replies::isOk).isPresent()) {
            clients.realm().trace().count("operator: action recorded");
            check.saved(action.getRequest());
          }
          next.accept(reply);
        });
  }

  void list(Connection through, Consumer<Optional<Reply>> next) {
    List<String> saved = check.savedSoFar();
    through.<Audit.Trail>ask(
        "list the audit trail",
        (server, done) -> server.audit().list(done),
        trail -> check.listed(saved, trail),
        trail -> next.accept(trail.filter(Audit.Trail::confirmed).map(_ -> Replies.OK)));
  }
}
