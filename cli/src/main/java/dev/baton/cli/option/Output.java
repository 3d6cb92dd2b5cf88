package dev.baton.cli.option;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the printing that it governs. */
public final class Output {
  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  public boolean json;

  public void print(@Nullable Object value, Object text) throws IOException {
    commandLine().getOut().println(json ? new ObjectMapper().writeValueAsString(value) : text);
  }

  /** For a result that makes its own JSON. */
  public void printEither(String asJson, String asText) {
    commandLine().getOut().println(json ? asJson : asText);
  }

  /** Where progress goes: with JSON, to standard error, so that the output is one value. */
  public PrintWriter commentary() {
    return json ? commandLine().getErr() : commandLine().getOut();
  }

  public PrintWriter errors() {
    return commandLine().getErr();
  }

  private CommandLine commandLine() {
    return Objects.requireNonNull(command).commandLine();
  }
}
