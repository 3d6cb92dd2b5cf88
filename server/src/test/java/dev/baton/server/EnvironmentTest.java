package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's settings as a container is given them. */
class EnvironmentTest {
  private static final Pattern VARIABLE =
      Pattern.compile("\\{name: (\\w+), value(From)?: .*?\"(.*)\"");
  private static final Pattern REFERENCE = Pattern.compile("\\$\\((\\w+)\\)");

  @TempDir Path dir;

  @Test
  void variablesOverrideTheFileAndAnEmptyOneUnsets() throws IOException {
    var config =
        load(
            Map.of(
                "BATON_CFG_NODE_ID",
                "8\r\n",
                "BATON_CFG_ZONE",
                "",
                "BATON_SECRET_FILE",
                "/an/operator's"));

    assertThat(config.nodeId()).isEqualTo(8);
    assertThat(config.zone()).isEqualTo("default");
    assertThat(config.secretFile()).isEqualTo(dir.resolve("key"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "BATON_CFG_NODE_ID | seven | is not a whole number",
        "BATON_CFG_NODEID | 7 | unknown setting",
        "baton_cfg_store | tapes | is neither segments nor packs",
        "BATON_CFG_ZONE | \"a\" | takes no quotes",
        "BATON_CFG_DATA_DIR | /disk1,/disk2 | is a list, and a node has one folder"
      })
  void aMistakeNamesItsVariable(String name, String value, String cause) {
    assertThatThrownBy(() -> load(Map.of(name, value)))
        .hasMessageStartingWith(name)
        .hasMessageContaining(cause);
  }

  @Test
  void aFolderThatExistsMayHaveACommaInItsName() throws IOException {
    Path folder = Files.createDirectory(dir.resolve("a,b"));

    assertThat(load(Map.of("BATON_CFG_DATA_DIR", "a,b")).dataDir()).isEqualTo(folder);
  }

  @Test
  void withNoFileAMissingSettingSaysWhereItWasSought() {
    assertThatThrownBy(() -> NodeConfig.load(null, Map.of("BATON_CFG_ZONE", "a")))
        .hasMessage("the BATON_CFG_ variables: node.id is not set");
  }

  @Test
  void theStatefulSetGivesAPodAllItsSettings() throws IOException {
    var fields =
        Map.of(
            "metadata.name", "baton-1002",
            "metadata.namespace", "prod",
            "metadata.labels['apps.kubernetes.io/pod-index']", "1002",
            "metadata.labels['topology.kubernetes.io/zone']", "eu-1a");
    var environment = new HashMap<String, String>();
    for (var variable :
        VARIABLE
            .matcher(Files.readString(Path.of("../deploy/kubernetes.yaml")))
            .results()
            .toList()) {
      environment.put(
          variable.group(1),
          variable.group(2) != null
              ? fields.get(variable.group(3))
              : REFERENCE
                  .matcher(variable.group(3))
                  .replaceAll(it -> environment.get(it.group(1))));
    }

    var config = NodeConfig.load(null, environment);

    assertThat(config.nodeId()).isEqualTo(1002);
    assertThat(config.zone()).isEqualTo("eu-1a");
    assertThat(config.kafka().advertise()).hasToString("baton-1002.baton.prod.svc:9092");
    assertThat(config.seeds()).hasSize(3).contains(config.peer().advertise());
  }

  private NodeConfig load(Map<String, String> environment) throws IOException {
    String text = "node.id=7\ncluster=old\nzone=a\ndata.dir=data\nsecret.file=key\n";
    return NodeConfig.load(Files.writeString(dir.resolve("node.properties"), text), environment);
  }
}
