package dev.baton.cli.command.host;

import dev.baton.server.net.Address;
import dev.baton.server.signpost.Signpost;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "signpost",
    description = "Stand at a retired cluster's addresses, and point late clients to the new one.")
public final class SignpostCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The old Kafka addresses on this machine.")
  List<String> addresses = new ArrayList<>();

  @Option(
      names = "--to",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The Kafka addresses of some nodes of the new cluster.")
  List<String> targets = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Signpost signpost = Signpost.start(parse(addresses), parse(targets))) {
      signpost.awaitClosed();
    }
    return ExitCode.OK;
  }

  private static List<Address> parse(List<String> texts) {
    return texts.stream().map(Address::parse).toList();
  }
}
