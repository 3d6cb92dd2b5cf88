package dev.baton.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostCountersTest {
  @Test
  void readsTheKernelsFiles(@TempDir Path proc) throws IOException {
    assertThat(HostCounters.read(proc, "1001")).isEmpty();
    Files.createDirectories(proc.resolve("net"));
    Files.createDirectories(proc.resolve("sys/kernel"));
    Files.writeString(proc.resolve("sys/kernel/hostname"), "a1\n");
    Files.writeString(proc.resolve("uptime"), "2.50 9.00\n");
    Files.writeString(proc.resolve("stat"), "cpu  10 0 20 40 0 0 5 25 7 0\ncpu0 1 1 1\n");
    Files.writeString(
        proc.resolve("net/snmp"),
        "Ip: A\nIp: 1\nTcp: B InSegs OutSegs RetransSegs\nTcp: -1 500 750 9\n");
    Files.writeString(
        proc.resolve("net/netstat"), "TcpExt: ListenOverflows TCPSynRetrans\nTcpExt: 3 4\n");

    HostCounters counters = HostCounters.read(proc, "1001").orElseThrow();

    assertThat(counters)
        .isEqualTo(new HostCounters("a1/1001", 2_500, 100, 40, 25, 4, 3, 9, 500, 750));
    assertThat(counters.cells()).containsPattern("a1/1001 +40.0% +25.0% +200 +300 +9 +4 +3");
  }
}
