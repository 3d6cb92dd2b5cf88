package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeadcountTest {
  private final Headcount headcount = new Headcount();

  @Test
  void oneAddressCannotTakeTheLastConnections() {
    assertThat(connectUntilRefused(0)).isEqualTo(Limits.CONNECTIONS - Limits.RESERVED_CONNECTIONS);
    assertThat(connectUntilRefused(1)).isEqualTo(Limits.CROWDED_ADDRESS_CONNECTIONS);
  }

  @Test
  void takesConnectionsUpToTheLimitAndAgainBelowIt() {
    assertThat(IntStream.range(0, 100).mapToLong(this::connectUntilRefused).sum())
        .isEqualTo(Limits.CONNECTIONS);

    headcount.leave(address(0));

    assertThat(connectUntilRefused(100)).isEqualTo(1);
  }

  private long connectUntilRefused(int host) {
    InetAddress address = address(host);
    return IntStream.generate(() -> 0).takeWhile(_ -> headcount.enter(address)).count();
  }

  private static InetAddress address(int host) {
    return InetAddress.ofLiteral("10.0.0." + host);
  }
}
