package dev.baton.cli.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.UpgradeStatus.Restart;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartCommandTest {
  @TempDir Path folder;

  @Test
  void placeholdersAreFilledInAndNoShellReadsTheRest() throws Exception {
    restart("node-7.example", "touch", folder + "/{cluster} {id} {zone} {host} {other} $HOME;");

    assertThat(folder.resolve("main 7 a node-7.example {other} $HOME;")).exists();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a;b", "$(b)", "a b", "-b", ""})
  void aValueThatIsNotAPlainWordIsOnlyInTheEnvironment(String host) throws Exception {
    Path file = folder.resolve("host");
    assertThatThrownBy(() -> restart(host, "echo", "{host}"))
        .hasMessageContaining("BATON_NODE_HOST");

    restart(host, "sh", "-c", "printf %s \"$BATON_NODE_HOST\" >\"$0\"", file.toString());

    assertThat(file).content().isEqualTo(host);
  }

  @Test
  void aFailureNamesTheStatus() {
    assertThatThrownBy(() -> restart("h", "sh", "-c", "exit 3"))
        .hasMessage("sh exited with status 3");
  }

  private static void restart(String host, String... words) throws Exception {
    new RestartCommand(List.of(words), new PrintWriter(Writer.nullWriter()))
        .restart(new Restart(7, "main", "a", host));
  }
}
