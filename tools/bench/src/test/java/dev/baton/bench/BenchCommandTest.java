package dev.baton.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import dev.baton.bench.run.BenchException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;

class BenchCommandTest {
  @TempDir Path folder;

  @Test
  void flagsAdjustAPreset() {
    Load load =
        parse("--load", "depot", "--rate", "7", "--commit", "sync", "--warm-up", "2m").load();

    assertThat(load.topics()).isEqualTo(Preset.DEPOT.load().topics());
    assertThat(load.producers().messagesPerSecond()).isEqualTo(7);
    assertThat(load.groups().commitStyle()).isEqualTo(Load.CommitStyle.SYNC);
    assertThat(load.warmUp()).isEqualTo(Duration.ofMinutes(2));
    assertThat(parse().load()).isEqualTo(Preset.SMALL.load());
  }

  @Test
  void clientPropertiesComeFromAFileAndFlagsAndAreNeverShown() throws IOException {
    Path file =
        Files.writeString(folder.resolve("client"), "\uFEFFssl.key.password=hush\nretries=1");
    Load load = parse("--client-config", file.toString(), "-X", "retries=2").load();

    assertThat(load.clientProperties())
        .isEqualTo(Map.of("ssl.key.password", "hush", "retries", "2"));
    assertThat(load.toString()).doesNotContain("hush");
  }

  @ParameterizedTest
  @CsvSource({
    "--rate, 0, the rate must be from 1",
    "--partitions, 3, the total over all topics",
    "--max-value-bytes, 100, the largest value must be from 200",
    "--compression, brotli, not brotli",
    "--group-protocol, eager, is not one of classic",
    "--backlog, lots, is not a size",
    "--part, 3/2, the part must be from 1 to 2",
    "--scheduled-percent, 101, from 0 to 100 percent",
    "--storm-at, 5s, a storm needs light producers",
    "--surge-at, 5s, a surge needs light producers",
    "--surge-factor, 0.5, must be from 1 to",
    "--dormant-groups, 5, needs --light",
    "--commit, auto, only light clients",
    "--duration, soon, is not a time",
    "-X, auto.offset.reset=latest, must set auto.offset.reset itself",
  })
  void badInputIsNamed(String flag, String value, String message) {
    assertThatThrownBy(() -> parse(flag, value).load())
        .isInstanceOf(ParameterException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"--light=false", "--light"})
  void aSilentBrokerIsNamed(String mode) throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + silent.getLocalPort();

      assertThatThrownBy(() -> parse(mode, "--bootstrap", address, "--patience", "300ms").call())
          .isInstanceOf(BenchException.class)
          .hasMessageStartingWith("cannot start the load on " + address);
    }
  }

  private static BenchCommand parse(String... arguments) {
    return CommandLine.populateCommand(new BenchCommand(), arguments);
  }
}
