package dev.baton.cli.command.host;

import dev.baton.cli.console.PrivateFiles;
import dev.baton.cli.option.Output;
import dev.baton.server.AdminAccess;
import dev.baton.server.security.Caller;
import dev.baton.server.security.Operators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "operator",
    description = {
      "Make an operator's secret, and print the line that admits it.",
      "The line holds no secret. Add it to every node's operators.file."
    })
public final class OperatorCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NAME", description = "The name under which changes are recorded.")
  String name = "";

  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "Where to put the secret. One that is there already is kept.")
  Path secretFile = Path.of("");

  @Option(names = "--viewer", description = "Let it only read, as a dashboard does.")
  boolean viewer;

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    boolean exists = Files.exists(secretFile);
    String secret = exists ? AdminAccess.read(secretFile, null).secret() : PrivateFiles.newSecret();
    var role = viewer ? Caller.Role.VIEWER : Caller.Role.OPERATOR;
    String line = Operators.line(new Caller(name, role), secret);
    if (!exists) {
      PrivateFiles.write(secretFile, secret + "\n");
    }
    output.print(Map.of("line", line), line);
    return ExitCode.OK;
  }
}
