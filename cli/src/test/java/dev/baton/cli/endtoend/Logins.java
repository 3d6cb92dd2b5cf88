package dev.baton.cli.endtoend;

import static java.nio.file.StandardOpenOption.APPEND;

import dev.baton.cli.local.NodeListing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.utils.Utils;

/** Turns SASL and ACLs on in a test's realm. */
final class Logins {
  static final String SUPER_USER = "admin";
  static final String NODE_SETTING = "\nkafka.sasl=SCRAM-SHA-256,PLAIN\n";

  private Logins() {}

  /** Restarts every node with SASL on, and gives the super user's password. */
  static String require(TestRealm realm) throws Exception {
    List<NodeListing> nodes = realm.nodes();
    realm.local("down");
    for (NodeListing node : nodes) {
      Path config = Path.of(node.data()).resolveSibling("node.properties");
      Files.writeString(config, NODE_SETTING, APPEND);
    }
    realm.local("start", nodes.stream().map(NodeListing::id).toArray());
    String password = UUID.randomUUID().toString();
    Path file = Files.writeString(Files.createTempFile(realm.dir(), "password", ""), password);
    realm.baton("user", "add", SUPER_USER, "--super", "--password-file", file);
    return password;
  }

  /** The settings with which a Java client logs in to the running nodes. */
  static Map<String, Object> settings(TestRealm realm, String user, String password)
      throws Exception {
    Path file = clientConfig(realm.dir(), user, password);
    var settings = new HashMap<>(Utils.propsToMap(Utils.loadProps(file.toString())));
    settings.put(
        "bootstrap.servers",
        realm.nodes().stream().filter(it -> it.pid() != null).map(NodeListing::kafka).toList());
    return settings;
  }

  /** Writes the file with which a Java client logs in. */
  static Path clientConfig(Path dir, String user, String password) throws Exception {
    return Files.writeString(
        Files.createTempFile(dir, user, ".properties"),
        """
        security.protocol=SASL_PLAINTEXT
        sasl.mechanism=SCRAM-SHA-256
        sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required \
        username="%s" password="%s";
        """
            .formatted(user, password));
  }
}
