package dev.baton.sim.client;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Reply;
import dev.baton.sim.check.RevocationsHold;
import java.util.Optional;
import java.util.function.Consumer;

/** Revokes rights through one node, and renews leases, as the Kafka listener does, on others. */
final class AccessAdmin {
  private final Clients clients;
  private final RevocationsHold check;
  private int denials;

  AccessAdmin(Clients clients) {
    this.clients = clients;
    check = clients.checks().revocations;
  }

  void revoke(Connection through, Consumer<Optional<Reply>> next) {
    Acl denial =
        Acl.newBuilder()
            .setPrincipal("User:" + denials % 3)
            .setHost("*")
            .setResource(Acl.Resource.TOPIC)
            .setName("topic" + denials++)
            .setOperation(Acl.Operation.ALL)
            .setDeny(true)
            .build();
    var change = AccessChange.newBuilder().addAddAcls(denial).build();
    through.<Reply>ask(
        "deny " + denial.getName(),
        (server, done) -> server.broker().changeAccess(change, done),
        reply -> {
          if (Replies.isOk(reply)) {
            clients.realm().trace().count("client: rights revoked");
            check.acknowledged(denial);
          }
        },
        next);
  }

  void renewLease(Connection through, Consumer<Optional<Reply>> next) {
    int acknowledged = check.acknowledgedSoFar();
    through.<Reply>ask(
        "renew the lease",
        (server, done) -> {
          server
              .broker()
              .confirmRevocations(
                  Replies.then(
                      _ -> check.confirmed(acknowledged, server.broker().catalog().access()),
                      _ -> {}));
          server.broker().topics().confirm(done);
        },
        reply -> {
          if (Replies.isOk(reply)) {
            check.confirmed(acknowledged, through.server().broker().catalog().access());
          }
        },
        next);
  }
}
