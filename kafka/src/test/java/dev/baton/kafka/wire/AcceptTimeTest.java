package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.request.Moment;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class AcceptTimeTest {
  @Test
  void socketsOfOneMillisecondKeepTheOrderInWhichThePortAcceptedThem() {
    var port = new EmbeddedChannel(new AcceptTime(() -> 7));
    var first = new EmbeddedChannel();
    var second = new EmbeddedChannel();

    port.writeInbound(first, second);

    Moment later = AcceptTime.of(second);
    assertThat(later.ms()).isEqualTo(7);
    assertThat(AcceptTime.of(first).isBefore(later)).isTrue();
    assertThat(later.isBefore(AcceptTime.of(first))).isFalse();
    assertThat(port.inboundMessages()).containsExactly(first, second);
  }
}
