package dev.baton.control.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.NodeState;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import org.junit.jupiter.api.Test;

class FeatureGateTest {
  private final TestNode node = new TestRealm().start(Samples.node(1, "a").setMaxFeatureLevel(1));
  private final FeatureGate gate = new FeatureGate(node.host);

  @Test
  void replayEndsAtTheFirstEntryOfAHigherLevel() {
    assertThat(gate.admits(entries(1))).isTrue();
    assertThat(gate.admits(entries(2))).isFalse();
    assertThat(gate.admits(entries(1))).isFalse();
  }

  @Test
  void aCheckpointsTailCountsToo() {
    var checkpoint =
        JournalRecord.Checkpoint.newBuilder().addTail(Entry.newBuilder().setFeatureLevel(2));

    assertThat(gate.admits(JournalRecord.newBuilder().setCheckpoint(checkpoint).build())).isFalse();
  }

  @Test
  void onlyItsOwnRealmCanShutANodeOut() {
    node.host.directory().setNodeState(NodeState.newBuilder().setRealmId(7));

    assertThat(gate.admits(envelope(8, 2))).isTrue();
    assertThat(gate.admits(envelope(7, 1))).isTrue();
    assertThat(gate.admits(envelope(7, 2))).isFalse();
  }

  private static JournalRecord entries(int level) {
    var entry = Entry.newBuilder().setFeatureLevel(level);
    return JournalRecord.newBuilder()
        .setEntries(JournalRecord.Entries.newBuilder().addEntries(entry))
        .build();
  }

  private static Envelope envelope(long realm, int level) {
    return Envelope.newBuilder()
        .setNodeState(NodeState.newBuilder().setRealmId(realm).setFeatureLevel(level))
        .build();
  }
}
