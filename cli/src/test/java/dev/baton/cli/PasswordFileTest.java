package dev.baton.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.admin.AdminRoute;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PasswordFileTest {
  @AutoClose ScriptedNode node;
  @TempDir Path dir;
  private List<String> added;

  @BeforeEach
  void startNode() throws IOException {
    node = new ScriptedNode();
    added = node.on(AdminRoute.SET_USER, ScriptedNode.Answer.DONE);
  }

  @Test
  void aFileFromWindowsGivesItsPassword() throws IOException {
    assertThat(addUser("\uFEFFpässwörd\r\n".getBytes(UTF_8)).exitCode()).isZero();

    assertThat(added).singleElement().asString().contains("\"pässwörd\"");
  }

  @Test
  void oneThatIsNotUtf8IsRefused() throws IOException {
    addUser("pässwörd".getBytes(ISO_8859_1)).assertFailsWith("is not UTF-8 text");

    assertThat(added).isEmpty();
  }

  @Test
  void blankLinesAreNoPartOfIt() throws IOException {
    assertThat(addUser("\nopen sesame\r\n \r\n\r\n".getBytes(UTF_8)).exitCode()).isZero();

    assertThat(added).singleElement().asString().contains("\"open sesame\"");
  }

  @Test
  void aSpaceAtItsEndIsRefused() throws IOException {
    addUser("sesame \n".getBytes(UTF_8)).assertFailsWith("ends with a space");

    assertThat(added).isEmpty();
  }

  private Invocation addUser(byte[] password) throws IOException {
    return Invocation.of(
        "user",
        "add",
        "ann",
        "--password-file=" + Files.write(dir.resolve("password"), password),
        "--admin=" + node.address(),
        "--secret-file=" + Files.writeString(dir.resolve("secret"), "0123456789abcdef".repeat(4)));
  }
}
