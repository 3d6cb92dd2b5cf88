package dev.baton.cli.fleet;

import static java.nio.file.attribute.PosixFilePermissions.fromString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.local.JvmOptions;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FleetPlanTest {
  private static final Map<String, String> TRUSTED_NETWORK =
      Map.of("allow.unencrypted", "true", "kafka.allow.unauthenticated", "true");

  @TempDir Path scratch;

  @Test
  void givesEachHostItsOwnNodesOfBothClusters() throws Exception {
    FleetPlan plan = plan("plan");
    plan.add(spec("old", null, 9092, TRUSTED_NETWORK));
    plan.add(spec("new", "old", 9592, TRUSTED_NETWORK));

    List<LocalNode> nodes = plan.install("b", new RealmFolder(scratch.resolve("b")));

    assertThat(nodes).extracting(LocalNode::id).containsExactly(1002, 1005, 2002, 2005);
    assertThat(plan.addresses("old", "kafka"))
        .containsExactly("a:9092", "b:9092", "c:9092", "a:9093", "b:9093", "c:9093");
    assertThat(nodes.getLast().folder().resolve("node.properties"))
        .content()
        .contains(
            "link=a\\:9192,b\\:9192,c\\:9192", "seeds=a\\:9692,b\\:9692,c\\:9692", "zone=zone-2");
  }

  @Test
  void refusesAPortThatAnotherClusterHas() throws Exception {
    FleetPlan plan = plan("plan");
    plan.add(spec("old", null, 9092, TRUSTED_NETWORK));

    assertThatThrownBy(() -> plan.add(spec("new", "old", 9193, TRUSTED_NETWORK)))
        .hasMessageContaining("a:9193 is in the plan already");
  }

  @Test
  void opensNoUnprotectedPortUnasked() throws Exception {
    FleetPlan plan = plan("plan");

    assertThatThrownBy(() -> plan.add(spec("old", null, 9092, Map.of())))
        .hasMessageContaining("beyond loopback");
    assertThat(plan.folder().nodes()).isEmpty();
  }

  @Test
  void keepsOffTheDisksOfAnotherPlan() throws Exception {
    RealmFolder own = new RealmFolder(scratch.resolve("a"));
    plan("first").add(spec("old", null, 9092, TRUSTED_NETWORK));
    plan("second").add(spec("old", null, 9092, TRUSTED_NETWORK));
    plan("first").install("a", own);

    assertThatThrownBy(() -> plan("second").install("a", own)).hasMessageContaining("another plan");
  }

  /** After a power loss, an empty secret would pass for another plan's, and bar the folder. */
  @Test
  void syncsTheSecretBeforeItHasItsNameAndTheNameAfterwards() throws Exception {
    FleetPlan plan = plan("plan");
    plan.add(spec("old", null, 9092, TRUSTED_NETWORK));
    RealmFolder own = new RealmFolder(scratch.resolve("a"));

    List<Path> synced = pathsSyncedBy(() -> plan.install("a", own));

    assertThat(synced).hasSize(2).endsWith(own.path());
    assertThat(synced.getFirst()).as("the draft").hasParentRaw(own.path()).doesNotExist();
    assertThat(own.secretFile()).hasSameBinaryContentAs(plan.folder().secretFile());
  }

  @Test
  void installsTheSecretPrivatelyHoweverThePlanWasCopied() throws Exception {
    FleetPlan plan = plan("plan");
    plan.add(spec("old", null, 9092, TRUSTED_NETWORK));
    Files.setPosixFilePermissions(plan.folder().secretFile(), fromString("rw-r--r--"));
    RealmFolder own = new RealmFolder(scratch.resolve("a"));

    plan.install("a", own);

    assertThat(Files.getPosixFilePermissions(own.secretFile())).isEqualTo(fromString("rw-------"));
  }

  /** The JVM's flight recorder sees every fsync. */
  private List<Path> pathsSyncedBy(Callable<?> action) throws Exception {
    Path events = scratch.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.call();
      recording.dump(events);
    }
    return RecordingFile.readAllEvents(events).stream()
        .map(event -> Path.of(event.getString("path")))
        .filter(path -> path.startsWith(scratch))
        .toList();
  }

  private FleetPlan plan(String name) {
    return new FleetPlan(new RealmFolder(scratch.resolve(name)));
  }

  private static FleetSpec spec(
      String cluster, @Nullable String link, int basePort, Map<String, String> settings) {
    return new FleetSpec(
        cluster,
        List.of("a", "b", "c"),
        2,
        "segments",
        link,
        3,
        false,
        basePort,
        JvmOptions.onHost(1, /* heapBytes= */ null, /* cores= */ null),
        settings);
  }
}
