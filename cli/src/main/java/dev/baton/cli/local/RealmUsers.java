package dev.baton.cli.local;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.PrivateFiles;
import dev.baton.cli.operate.Admin;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/**
 * The Kafka users that a secured local realm starts with: {@code admin}, a super user, and {@code
 * client}, whom ACLs let use any topic, group and transactional id. Each has USER.password and
 * USER.properties.
 */
final class RealmUsers {
  private static final String SUPER_USER = "admin";
  private static final String CLIENT = "client";

  private final RealmFolder realm;
  private final List<LocalNode> nodes;

  RealmUsers(RealmFolder realm, List<LocalNode> nodes) {
    this.realm = realm;
    this.nodes = nodes;
  }

  /** The client's settings are written last, so a user who is later removed does not come back. */
  void createOnce() throws IOException, InterruptedException {
    if (!areDue()) {
      return;
    }
    try {
      Properties admin = create(SUPER_USER);
      Properties client = create(CLIENT);
      save(admin, realm.path().resolve(SUPER_USER + ".properties"));
      admin.put("bootstrap.servers", LocalNode.bootstrap(nodes));
      try (var kafka = AdminClient.create(admin)) {
        kafka
            .createAcls(
                List.of(
                    any(ResourceType.TOPIC),
                    any(ResourceType.GROUP),
                    any(ResourceType.TRANSACTIONAL_ID)))
            .all()
            .get();
      }
      save(client, realm.security().clientProperties());
    } catch (AdminException | ExecutionException e) {
      throw new Failure("cannot create the realm's users: " + Failure.describe(e));
    }
  }

  /** Writes the client's settings without a login, after which no user is created. */
  void createNone() throws IOException {
    if (areDue()) {
      save(withoutLogin(), realm.security().clientProperties());
    }
  }

  private boolean areDue() {
    return realm.security().isOn() && !Files.exists(realm.security().clientProperties());
  }

  private Properties withoutLogin() {
    var settings = new Properties();
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", realm.security().caFile().toString());
    return settings;
  }

  private Properties create(String user) throws IOException, InterruptedException, AdminException {
    String password = PrivateFiles.newSecret();
    PrivateFiles.write(realm.path().resolve(user + ".password"), password + "\n");
    Admin.connect(nodes.stream().map(LocalNode::admin).toList(), realm.access())
        .insist(client -> client.setUser(user, password, user.equals(SUPER_USER)));
    Properties settings = withoutLogin();
    settings.put("sasl.mechanism", "SCRAM-SHA-256");
    settings.put(
        "sasl.jaas.config",
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), user, password));
    return settings;
  }

  private static AclBinding any(ResourceType type) {
    return new AclBinding(
        new ResourcePattern(type, ResourcePattern.WILDCARD_RESOURCE, PatternType.LITERAL),
        new AccessControlEntry("User:" + CLIENT, "*", AclOperation.ALL, AclPermissionType.ALLOW));
  }

  private static void save(Properties settings, Path file) throws IOException {
    var text = new StringWriter();
    settings.store(text, "For Kafka's Java clients and tools");
    PrivateFiles.write(file, text.toString());
  }
}
