package dev.baton.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.server.security.Authority;
import dev.baton.server.security.Authority.Identity;
import dev.baton.server.security.Caller;
import dev.baton.server.security.Certificates;
import dev.baton.server.security.Operators;
import dev.baton.server.security.TestFiles;
import dev.baton.server.security.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.lifecycle.AfterProperty;
import net.jqwik.api.lifecycle.BeforeProperty;

/** The files that people edit, after slips of the hand: read rightly, or refused in one line. */
class DamagedTextTest {
  private static final String SLIPS = "=:#!\\ \t\r\n\"',.-_~/0199ux\0é";

  /** It has no address to be looked up, whatever becomes of it. */
  private static final List<String> CONFIG =
      List.of(
          "node.id=7",
          "cluster=old",
          "data.dir=data",
          "secret.file=secret",
          "store=packs",
          "seeds=a:1,b:2",
          "tls.cert.file=node.pem",
          "tls.key.file=node.key",
          "tls.ca.file=ca.pem",
          "tls.ports=kafka,peer",
          "checkpoint.bytes=1000000");

  private Path dir;

  @BeforeProperty
  void makeFolder() throws IOException {
    dir = Files.createTempDirectory("baton");
  }

  @AfterProperty
  void removeFolder() throws IOException {
    try (var files = Files.list(dir)) {
      for (Path file : files.toList()) {
        Files.delete(file);
      }
    }
    Files.delete(dir);
  }

  @Property(tries = 200)
  void aConfigMeansTheSameInAnyLayout(@ForAll Random random) throws IOException {
    var lines = new ArrayList<>(CONFIG);
    Collections.shuffle(lines, random);
    var text = new StringBuilder(pick(random, "", "\uFEFF"));
    for (String line : lines) {
      String[] parts = line.split("=", 2);
      text.append(pick(random, "", "  ", "\t", "\n", "# store=segments\n"))
          .append(pick(random, parts[0], parts[0].toUpperCase(Locale.ROOT)))
          .append(pick(random, "=", " = ", ": ", "\t"))
          .append(parts[1])
          .append(pick(random, "\n", "\r\n", "  \n"));
    }

    assertThat(load(text.toString())).isEqualTo(load(String.join("\n", CONFIG)));
  }

  @Property
  void aSlipInAConfigIsNamedOrLeavesTlsOn(@ForAll Random random) throws IOException {
    try {
      assertThat(load(slip(String.join("\n", CONFIG), random)).security().tls()).isPresent();
    } catch (StartupException refused) {
      assertThat(refused.getMessage()).startsWith(dir.toString()).hasLineCount(1);
    }
  }

  @Property
  void aSlipInTheOperatorsPromotesNobody(@ForAll Random random) {
    String text =
        Operators.line(new Caller("alice", Caller.Role.OPERATOR), "first")
            + "\n"
            + Operators.line(new Caller("bob", Caller.Role.VIEWER), "second");
    try {
      var operators = new Operators(Path.of("operators"), slip(text, random));
      assertThat(operators.holderOf("")).isEmpty();
      assertThat(operators.holderOf("second").map(Caller::role).orElse(Caller.Role.VIEWER))
          .isEqualTo(Caller.Role.VIEWER);
    } catch (IOException refused) {
      assertThat(refused).hasMessageMatching("line \\d of operators is not '[^']*'");
    }
  }

  @Property(tries = 150)
  void aSlipInAPemFileIsNamedOrHarmless(@ForAll Random random) throws Exception {
    Authority authority = Authority.create("ours");
    Identity own = TestFiles.issue(authority, "localhost");
    TlsFiles files = TestFiles.write(dir, own, authority);
    Path file = pick(random, files.certificate(), files.key(), files.authorities());
    Files.writeString(file, slip(Files.readString(file), random));

    try {
      assertThat(Certificates.watch(files, List.of("localhost")).get().own().getTBSCertificate())
          .isEqualTo(own.certificate().getTBSCertificate());
    } catch (IOException refused) {
      assertThat(refused).hasMessageContaining(file.toString());
      assertThat(refused.getMessage()).doesNotContain(own.keyPem().lines().skip(1).toList());
    }
  }

  private NodeConfig load(String text) throws IOException {
    return NodeConfig.load(Files.writeString(dir.resolve("node.properties"), text));
  }

  private static String slip(String text, Random random) {
    var edited = new StringBuilder(text);
    int at = random.nextInt(text.length());
    char slip = SLIPS.charAt(random.nextInt(SLIPS.length()));
    switch (random.nextInt(4)) {
      case 0 -> edited.insert(at, slip);
      case 1 -> edited.setCharAt(at, slip);
      case 2 -> edited.delete(at, at + 1 + random.nextInt(8));
      default -> edited.insert(at, text, at, Math.min(text.length(), at + 8));
    }
    return edited.toString();
  }

  @SafeVarargs
  private static <T> T pick(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
