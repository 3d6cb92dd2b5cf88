package dev.baton.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.MemoryPlan;
import java.net.InetAddress;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionQuotasTest {
  private final ConnectionQuotas quotas = new ConnectionQuotas(20_000, new MemoryPlan(2L << 30));

  @ParameterizedTest
  @CsvSource({
    "1024, 2048, 768",
    "65536, 2048, 61536",
    "1048576, 512, 32768",
    "1048576, 2048, 100000"
  })
  void theLimitFollowsOpenFilesAndHeap(long openFiles, long heapMib, int limit) {
    assertThat(new ConnectionQuotas(openFiles, new MemoryPlan(heapMib << 20)).limit())
        .isEqualTo(limit);
  }

  @Test
  void oneAddressCannotTakeTheLastConnections() {
    assertThat(connectUntilRefused(0)).isEqualTo(14_000);
    assertThat(connectUntilRefused(1)).isEqualTo(Limits.CROWDED_ADDRESS_CONNECTIONS);
  }

  @Test
  void takesConnectionsUpToTheLimitAndAgainBelowIt() {
    assertThat(IntStream.range(0, 100).mapToLong(this::connectUntilRefused).sum())
        .isEqualTo(16_000);

    quotas.leave(address(0));

    assertThat(connectUntilRefused(100)).isEqualTo(1);
  }

  private long connectUntilRefused(int host) {
    InetAddress address = address(host);
    return IntStream.generate(() -> 0).takeWhile(_ -> quotas.enter(address)).count();
  }

  private static InetAddress address(int host) {
    return InetAddress.ofLiteral("10.0.0." + host);
  }
}
