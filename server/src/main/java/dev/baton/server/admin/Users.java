package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.User;
import dev.baton.kafka.login.Credentials;
import java.util.List;
import java.util.function.Consumer;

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

  /** A request to remove a user. */
  public record Removal(String name) {}

  /** A request to shut a user out of one cluster, or to let it in again. */
  public record Block(String name, String cluster) {}

  /** {@code blocked} is said of the cluster of the node that answers. */
  public record Entry(String name, boolean superUser, List<String> mechanisms, boolean blocked) {}

  public record All(List<Entry> users) {}

  AdminApi.Action set(byte[] body, Sender sender) {
    Setting asked = setting(body);
    AccessChange change = Credentials.setting(asked.name(), asked.password(), asked.superUser());
    if (!enforced) {
      String reason =
          "set kafka.sasl on every node first: with users, one without it serves nobody";
      return done -> done.accept(Answer.of(Replies.refused(reason)));
    }
    return done -> broker.changeAccess(change, sender, reply -> done.accept(Answer.of(reply)));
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
  private static Setting setting(byte[] body) {
    try {
      var fields = new RequestFields(body, "name", "password", "superUser");
      return new Setting(fields.name("name"), fields.name("password"), fields.flag("superUser"));
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException(
          "the body must be a JSON object with name, password and, if wanted, superUser");
    }
  }
}
