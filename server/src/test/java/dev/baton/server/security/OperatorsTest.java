package dev.baton.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OperatorsTest {
  @TempDir Path dir;

  @Test
  void deletingTheOnlyLineRevokesItsSecret() throws IOException {
    Path file = dir.resolve("operators");
    Files.writeString(file, Operators.line(new Caller("alice", Caller.Role.OPERATOR), "secret"));
    Watched<Operators> operators = Operators.watch(file);

    Files.writeString(file, "");
    operators.look();
    assertThat(operators.get().holderOf("secret")).as("while it may be half written").isPresent();
    operators.look();

    assertThat(operators.get().holderOf("secret")).isEmpty();
    assertThat(Operators.watch(file).get().holderOf("secret")).as("after a restart").isEmpty();
  }
}
