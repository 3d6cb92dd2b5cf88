package dev.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;

/** The outcome of a command that ran in this process. */
record Invocation(int exitCode, String out, String err) {
  static Invocation of(String... args) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exitCode =
        Baton.commandLine(args)
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(args);
    return new Invocation(exitCode, out.toString(), err.toString());
  }

  void assertFailsWith(String cause) {
    assertThat(exitCode).isNotZero();
    assertThat(err).hasLineCount(1).startsWith("baton: ").contains(cause);
  }
}
