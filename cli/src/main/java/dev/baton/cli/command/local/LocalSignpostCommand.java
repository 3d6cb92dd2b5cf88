package dev.baton.cli.command.local;

import dev.baton.cli.local.LocalSignpost;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.option.Output;
import dev.baton.cli.option.Target;
import dev.baton.core.api.RealmStatus;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "signpost",
    description = "Replace a retired cluster's nodes by one signpost, until 'local down'.")
final class LocalSignpostCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", description = "The realm's folder.")
  Path dir = Path.of("");

  @Option(names = "--cluster", required = true, paramLabel = "NAME", description = "Its name.")
  String cluster = "";

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    var target = new Target();
    target.local = dir;
    RealmStatus status = target.connect().client().status();
    LocalSignpost.Listing signpost =
        LocalSignpost.start(RealmFolder.existing(dir), cluster, status);
    output.print(
        signpost,
        "Clients of %s are pointed to %s.%nThose that come are logged in %s"
            .formatted(signpost.listen(), signpost.to(), signpost.log()));
    return ExitCode.OK;
  }
}
