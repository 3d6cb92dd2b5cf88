package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.request.Moment;
import org.junit.jupiter.api.Test;

final class AcceptTimeTest {
  @Test
  void socketsOfOneMillisecondKeepTheOrderInWhichThePortAcceptedThem() {
    var port = new AcceptTime(() -> 7);

    Moment first = port.next(0);
    Moment later = port.next(0);

    assertThat(later.ms()).isEqualTo(7);
    assertThat(first.isBefore(later)).isTrue();
    assertThat(later.isBefore(first)).isFalse();
  }
}
