package dev.baton.cli.command.realm;

import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.ClientsText;
import dev.baton.core.api.ClientStatus;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "clients",
    description = "List the Kafka clients, their risks, and when each cluster last saw them.")
public final class ClientsCommand extends RealmCommand {
  @Option(names = "--cluster", paramLabel = "NAME", description = "Only those that it has seen.")
  String cluster = "";

  @Option(
      names = "--at-risk",
      description = "Only those that a fault or a planned step can harm or hold up.")
  boolean atRisk;

  @Option(
      names = "--match",
      paramLabel = "TEXT",
      description =
          "Only those with this text in their id, user, host, listener, library, topics or groups.")
  String match = "";

  @Override
  public Integer call() throws IOException, AdminException, InterruptedException {
    Admin admin = target.connect();
    var clients = new ArrayList<ClientStatus>();
    var silent = new TreeSet<Integer>();
    long from = 0;
    do {
      var query = new ClientStatus.Query(cluster, atRisk, match, from);
      ClientStatus.Page page = admin.obtain(client -> client.clients(query));
      clients.addAll(page.clients());
      silent.addAll(page.silentNodes());
      from = page.next();
    } while (from != 0);
    clients.sort(
        Comparator.comparing(ClientStatus::clientId)
            .thenComparing(ClientStatus::host)
            .thenComparing(ClientStatus::user));
    output.print(clients, output.json ? "" : ClientsText.of(clients, System.currentTimeMillis()));
    if (!silent.isEmpty()) {
      output.errors().println("Nodes " + silent + " did not list their clients.");
    }
    return ExitCode.OK;
  }
}
