package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Queues;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which queues slow a node's background work. Both nodes are on one host. */
class NodePaceTest {
  private static final double FLOOR = 1e6;

  private final TestRealm realm = new TestRealm();
  private final TestNode node = realm.start(Samples.node(1, "a").setHost("one"));
  private final TestNode other = realm.start(Samples.node(2, "a").setHost("one"));
  private final BackgroundPacer pacer = new BackgroundPacer(node.host.scheduler());
  private final NodePace pace = new NodePace(node.host, pacer);

  @ParameterizedTest
  @CsvSource({"200, 0", "0, 200"})
  void theDiskOrTheLinkOfANodeWithLiveWrites(int disk, int link) {
    publish(node, Queues.newBuilder().setDiskPercent(disk).setLinkPercent(link));

    assertThat(bytesPerSecond()).isEqualTo(FLOOR);
  }

  @ParameterizedTest
  @CsvSource({"COPY, 24, 26", "SERVING, 500, 100000", "CHECKING_COPY, 500, 100000"})
  void aFullLoopSlowsOnlyWhatPassesIt(BackgroundPacer.Work work, double least, double most) {
    publish(node, Queues.newBuilder().setLoopPercent(200));
    BackgroundPacer.Flow flow = pacer.flow(work, () -> {});

    for (int i = 0; i < 20; i++) {
      realm.scheduler.runFor(BackgroundPacer.INTERVAL_MS);
      while (flow.allows()) {
        flow.spend(100_000);
      }
      pace.onInterval();
    }

    assertThat(flow.bytesIn(1_000) / 1e6).isBetween(least, most);
  }

  @Test
  void withNoLiveWritesOnlyThatOfItsLink() {
    var queues = Queues.newBuilder().setIdle(true).setLoopPercent(200).setDiskPercent(200);
    publish(node, queues);
    publish(other, queues);
    assertThat(bytesPerSecond()).isGreaterThan(10 * FLOOR);

    publish(node, queues.setLinkPercent(200));
    assertThat(bytesPerSecond()).isEqualTo(FLOOR);
  }

  @Test
  void andThoseOfLiveWritesOnItsHost() {
    publish(node, Queues.newBuilder().setIdle(true));
    publish(other, Queues.newBuilder().setDiskPercent(200));

    assertThat(bytesPerSecond()).isEqualTo(FLOOR);
  }

  @Test
  void withLiveWritesOnlyThoseOfANodeOnItsHostWhoseStoreIsBehind() {
    publish(node, Queues.newBuilder());
    publish(other, Queues.newBuilder().setDiskPercent(200));
    assertThat(bytesPerSecond()).isGreaterThan(10 * FLOOR);

    var behind = other.host.directory().nodeState().toBuilder().setBacklogPercent(10);
    other.host.directory().setNodeState(behind);
    realm.settle();
    assertThat(bytesPerSecond()).isEqualTo(FLOOR);
  }

  @ParameterizedTest
  @CsvSource({"90, true", "10, false"})
  void andWritesOnItsHostThatWaitForCores(int loopPercent, boolean yields) {
    var queues = Queues.newBuilder().setLoopPercent(loopPercent);
    var state = other.host.directory().nodeState().toBuilder().setWriteWaitMs(2_000);
    other.host.directory().setNodeState(state.setUsualQueues(queues));
    publish(other, queues);

    assertThat(bytesPerSecond() == FLOOR).isEqualTo(yields);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.1:9193, true", "127.0.0.11:9193, false"})
  void nodesWithOneAddressShareAHost(String address, boolean shares) {
    var first = Samples.node(1, "a").setPeerAddress("127.0.0.1:9192").build();
    var second = Samples.node(2, "a").setPeerAddress(address).build();

    assertThat(NodePace.isBeside(first, second)).isEqualTo(shares);
  }

  private void publish(TestNode at, Queues.Builder queues) {
    at.host.directory().setNodeState(at.host.directory().nodeState().toBuilder().setQueues(queues));
    realm.settle();
  }

  private double bytesPerSecond() {
    for (int i = 0; i < 20; i++) {
      realm.scheduler.runFor(BackgroundPacer.INTERVAL_MS);
      pace.onInterval();
    }
    return pacer.flow(BackgroundPacer.Work.COPY, () -> {}).bytesIn(1_000);
  }
}
