package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;

class MistakesTest {
  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          frobnicate                                     | 'frobnicate'
          status                                         | --admin HOST:PORT or --local DIR
          status --local DIR                             | no local realm in
          node                                           | --config
          node --config DIR/absent                       | absent
          move start --from old                          | --to
          move start --from a --to b --copy-rate fast    | 'fast' is not a size
          move wait --phase sealed                       | --phase
          move wait --timeout soon                       | 'soon' is not a time
          retire                                         | CLUSTER
          local nodes DIR                                | no local realm in
          local down DIR/absent                          | no local realm in
          local up DIR                                   | --cluster
          local up DIR --cluster ../old                  | not '../old'
          local up DIR --cluster old --nodes 0           | --nodes must be from 1 to 250
          local up DIR --cluster old --store tape        | segments or packs
          local up DIR --cluster old --link old          | cannot link to itself
          local up DIR --cluster old --zones 0           | --zones
          local up DIR --cluster old --base-port 40000   | --base-port
          local up DIR --cluster old --heap 512          | --heap
          fleet plan DIR --cluster a --hosts a --heap 1k | --heap
          fleet plan DIR --cluster a --hosts a --cores 0 | --cores
          bench --local DIR                              | no local realm in
          """)
  void aMistakeGetsOneLineAndChangesNothing(String command, String cause) {
    run(command).assertFailsWith(cause);
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aMistakenAdoptionIsRefusedBeforeAnythingIsMade() throws IOException {
    String up = "local up DIR/fresh --cluster new --adopt DIR/kafka.properties";
    run(up).assertFailsWith("kafka.properties does not exist");
    run("init --adopt DIR/kafka.properties --local DIR")
        .assertFailsWith("kafka.properties does not exist");

    Files.createFile(dir.resolve("kafka.properties"));
    run(up + " --link old").assertFailsWith("takes neither --link");
    run(up + " --no-auto-create").assertFailsWith("nor --no-auto-create");
    assertThat(dir.resolve("fresh")).doesNotExist();
  }

  @Test
  void namesWhatARealmLacks() throws IOException {
    run("local up DIR --cluster new --link old").assertFailsWith("no cluster old");
    run("local down DIR --cluster new").assertFailsWith("no cluster new");
    run("local start DIR 1001").assertFailsWith("no node 1001");
    run("status --local DIR").assertFailsWith("no node is running");

    Files.createDirectory(dir.resolve("photos"));
    run("local up DIR --cluster photos").assertFailsWith("exists, and is not a cluster");
  }

  @ParameterizedTest
  @MethodSource("commands")
  void everyCommandHasHelp(String command) {
    Invocation help = run((command + " --help").substring("baton ".length()));
    assertThat(help.exitCode()).isZero();
    assertThat(help.out()).startsWith("Usage: " + command);
  }

  static Stream<String> commands() {
    return names(Baton.commandLine());
  }

  private static Stream<String> names(CommandLine command) {
    return Stream.concat(
        Stream.of(command.getCommandSpec().qualifiedName()),
        command.getSubcommands().values().stream().flatMap(MistakesTest::names));
  }

  private Invocation run(String command) {
    return Invocation.of(
        Stream.of(command.split(" "))
            .map(word -> word.replace("DIR", dir.toString()))
            .toArray(String[]::new));
  }
}
