package dev.baton.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JaasUsersTest {
  @TempDir Path dir;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MODULE required username=\"bob\" password=\"other\" user_ann=\"open {sesame};\";",
        "\uFEFF// Ours\r\nKafkaServer {\r\n  MODULE required\r\n  user_ann=\"open {sesame};\";\r\n}; \r\n",
        "node.id=1\nlistener.name.a.plain.sasl.jaas.config=MODULE required \\\r\n  user_ann=\"open {sesame};\"; \n"
      })
  void takesTheEntryAsABrokerHasIt(String text) throws IOException {
    JaasUsers users = JaasUsers.watch(write(text)).get();

    assertThat(users.has("ann", "open {sesame};".getBytes(UTF_8))).isTrue();
    assertThat(users.has("ann", "open".getBytes(UTF_8))).isFalse();
    assertThat(users.has("bob", "other".getBytes(UTF_8))).isFalse();
    assertThat(users.has("bob", new byte[0])).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "ann=sesame",
        "MODULE required user_ann=open sesame;",
        "com.example.Other required user_ann=\"sesame\";",
        "MODULE required user_ann=\"${file:/etc/sesame:ann}\";",
        "A { MODULE required user_a=\"sesame\"; };\nB { MODULE required user_b=\"sesame\"; };",
        "a.sasl.jaas.config=MODULE required;\nb.sasl.jaas.config=MODULE required user_b=sesame;"
      })
  void refusesAnythingElseWithoutQuotingIt(String text) throws IOException {
    Path file = write(text);

    assertThatThrownBy(() -> JaasUsers.watch(file))
        .hasMessageContaining(file.toString())
        .hasMessageNotContaining("sesame")
        .hasNoCause();
  }

  @Test
  void aLoginEndsWithItsPassword() throws IOException {
    var file = JaasUsers.watch(write("MODULE required user_ann=first user_bob=kept;"));
    BooleanSupplier ann = JaasUsers.logins(file).logIn("ann", "first").orElseThrow();
    BooleanSupplier bob = JaasUsers.logins(file).logIn("bob", "kept").orElseThrow();

    write("MODULE required user_ann=second user_bob=kept;");
    file.look();
    file.look();

    assertThat(ann.getAsBoolean()).isFalse();
    assertThat(bob.getAsBoolean()).isTrue();
  }

  private Path write(String text) throws IOException {
    return Files.writeString(
        dir.resolve("users"), text.replace("MODULE", PlainLoginModule.class.getName()));
  }
}
