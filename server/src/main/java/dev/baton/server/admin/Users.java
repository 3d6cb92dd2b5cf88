package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.User;
import dev.baton.kafka.login.Credentials;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The admin API's requests about Kafka users. They make the first one, and are the only way to make
 * a super user. Bodies are read, and passwords hashed, before anything reaches the protocol loop.
 *
 * @param enforced whether this node authenticates its Kafka clients
 */
public record Users(Broker broker, boolean enforced) {
  /** A request to create a user, or to replace its password and standing. */
  public record Setting(String name, String password, boolean superUser) {
    @Override
    public String toString() {
      return name + (superUser ? ", a super user" : "");
    }
  }

  /** The same for a user that logs in by certificate or token. */
  public record ExternalSetting(String name, boolean external, boolean superUser) {}

  /** A request to remove a user. */
  public record Removal(String name) {}

  /** A request to shut a user out of one cluster, or to let it in again. */
  public record Block(String name, String cluster) {}

  /** {@code blocked} is said of the cluster of the node that answers. */
  public record Entry(String name, boolean superUser, List<String> mechanisms, boolean blocked) {}

  public record All(List<Entry> users) {}

  AdminApi.Action set(byte[] body, Sender sender) {
    AccessChange change = setting(body).get();
    return done ->
        obstacle()
            .ifPresentOrElse(
                reason -> done.accept(Answer.of(Replies.refused(reason))),
                () -> broker.changeAccess(change, sender, reply -> done.accept(Answer.of(reply))));
  }

  private Optional<String> obstacle() {
    if (!enforced
        || (broker.catalog().access().users().isEmpty()
            && broker.brokers().stream().anyMatch(Users::lacksLogins))) {
      return Optional.of(
          "set kafka.sasl on every node first, or add a listener with logins: with users, a node without any serves nobody");
    }
    return Optional.empty();
  }

  /** Nodes before 0.7.0 do not say. */
  private static boolean lacksLogins(NodeInfo node) {
    return node.getListenersCount() > 0
        && node.getListenersList().stream()
            .allMatch(it -> it.getMechanismsCount() == 0 && !it.getNeedsCertificate());
  }

  AdminApi.Action remove(byte[] body, Sender sender) {
    AccessChange change = Credentials.removing(new RequestFields(body, "name").name("name"));
    return done -> broker.changeAccess(change, sender, reply -> done.accept(Answer.of(reply)));
  }

  static AdminApi.Action block(Maintenance core, byte[] body, boolean blocked) {
    var fields = new RequestFields(body, "name", "cluster");
    var asked = new Block(fields.name("name"), fields.name("cluster"));
    return done ->
        core.blockUser(
            asked.cluster(), asked.name(), blocked, reply -> done.accept(Answer.of(reply)));
  }

  void list(Consumer<Answer> done) {
    broker
        .topics()
        .confirm(
            reply -> done.accept(Replies.isOk(reply) ? new Answer(OK, all()) : Answer.of(reply)));
  }

  private All all() {
    return new All(broker.catalog().access().users().stream().map(this::entry).toList());
  }

  private Entry entry(User user) {
    return new Entry(
        user.getName(),
        user.getSuperUser(),
        user.getCredentialsList().stream().map(Credentials::mechanismName).toList(),
        broker.catalog().access().isBlocked(user.getName()));
  }

  /** A parser's own complaint would quote the body, and refusals are recorded. */
  private static Supplier<AccessChange> setting(byte[] body) {
    try {
      var fields = new RequestFields(body, "name", "password", "external", "superUser");
      String name = fields.name("name");
      boolean superUser = fields.flag("superUser");
      if (fields.flag("external")) {
        var _ = new RequestFields(body, "name", "external", "superUser");
        return () -> Credentials.settingExternal(name, superUser);
      }
      String password = fields.name("password");
      return () -> Credentials.setting(name, password, superUser);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException(
          "the body must be a JSON object with name, password and, if wanted, superUser; external may take the place of password");
    }
  }
}
