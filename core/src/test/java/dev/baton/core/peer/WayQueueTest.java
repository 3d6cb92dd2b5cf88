package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.WriterPool;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Envelope;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestRealm;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WayQueueTest {
  private final NodeDirectory directory = new TestRealm().start(1).host.directory();
  private final Link link =
      new Link(Samples.node(2, "a").build(), 0, new Outbox(new WriterPool(0), Scale.FULL));
  private long nowMs;
  private long sequence;

  @ParameterizedTest
  @CsvSource({"0, 200", "50, 150"})
  void withinARegionTheQueueCountsLessWhatThePeersOwnConnectionExplains(int atPeer, int percent) {
    link.up = true;
    var state = link.nodeState.toBuilder();
    state.getQueuesBuilder().setLinkPercent(atPeer);
    link.nodeState = state.build();
    exchange(2);
    assertThat(percent(/* inbound= */ true)).isZero();

    exchange(52);

    assertThat(percent(/* inbound= */ true)).isEqualTo(percent);
    assertThat(percent(/* inbound= */ false)).isZero();
  }

  private int percent(boolean inbound) {
    return WayQueue.of(directory, Stream.of(link), inbound, true, nowMs).percent();
  }

  /** The way to the peer takes no time. */
  private void exchange(long backMs) {
    for (int i = 0; i < 10; i++) {
      link.delay.onSending(++sequence, nowMs);
      var answer =
          Envelope.newBuilder()
              .setConfirmsSequence(sequence)
              .setConfirmDelayMs(0)
              .setWallClockMs(nowMs);
      nowMs += backMs;
      link.delay.onReceived(answer.build(), true, nowMs);
    }
  }
}
