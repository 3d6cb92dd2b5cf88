package dev.baton.cli.command.realm;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.Table;
import dev.baton.cli.operate.Admin;
import dev.baton.files.SmallFiles;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import dev.baton.server.admin.Users;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "user",
    description = "Manage the users of the Kafka port. Kafka's own tools can do the rest.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      UserCommand.Add.class,
      UserCommand.Remove.class,
      UserCommand.Block.class,
      UserCommand.Unblock.class,
      UserCommand.ListAll.class
    })
public final class UserCommand {
  @Command(name = "add", description = "Create a user, or replace its password and standing.")
  static final class Add extends RealmCommand {
    @Parameters(paramLabel = "NAME", description = "The name that ACLs know as User:NAME.")
    String name = "";

    @Option(
        names = "--password-file",
        paramLabel = "FILE",
        description = "Holds the password, on one line. - is standard input.")
    @Nullable Path passwordFile;

    @Option(
        names = "--no-password",
        description =
            "It logs in by certificate or token. Only a super user need be added for that.")
    boolean noPassword;

    @Option(names = "--super", description = "Let it do everything, whatever the ACLs say.")
    boolean superUser;

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      if (noPassword == (passwordFile != null)) {
        throw new Failure("give either --password-file or --no-password");
      }
      Admin admin = target.connect();
      if (passwordFile == null) {
        admin.insist(client -> client.setExternalUser(name, superUser));
      } else {
        String password = readPassword(passwordFile);
        admin.insist(client -> client.setUser(name, password, superUser));
      }
      output.print(
          Map.of("name", name, "superUser", superUser),
          name + (superUser ? " is a super user." : " may log in, and do what ACLs allow."));
      return ExitCode.OK;
    }

    private static String readPassword(Path passwordFile) throws IOException {
      boolean piped = passwordFile.toString().equals("-");
      String text = piped ? SmallFiles.read(System.in, "the input") : SmallFiles.read(passwordFile);
      List<String> lines = text.lines().filter(it -> !it.isBlank()).toList();
      if (lines.size() != 1) {
        throw new Failure(
            lines.isEmpty()
                ? "there is no password in " + passwordFile
                : "a password is one line, and " + passwordFile + " has " + lines.size());
      }
      String password = lines.getFirst();
      // Nobody sees it in an editor, and it may or may not be meant.
      Failure.require(
          password.equals(password.strip()),
          "the password in " + passwordFile + " begins or ends with a space; remove that");
      return password;
    }
  }

  @Command(name = "remove", description = "Remove a user, and close its connections.")
  static final class Remove extends RealmCommand {
    @Parameters(paramLabel = "NAME", description = "The user. ACLs that name it are kept.")
    String name = "";

    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      Admin admin = target.connect();
      // Repeating a removal must succeed, but a misspelt name must not look like a revocation.
      boolean existed =
          admin.client().users().users().stream().anyMatch(u -> u.name().equals(name));
      admin.insist(client -> client.removeUser(name));
      output.print(
          Map.of("name", name, "existed", existed),
          existed ? "Removed " + name + "." : "There is no user " + name + ", so nothing changed.");
      return ExitCode.OK;
    }
  }

  abstract static class Blocking extends RealmCommand {
    @Parameters(paramLabel = "NAME", description = "The user.")
    String name = "";

    @Option(
        names = "--cluster",
        required = true,
        paramLabel = "NAME",
        description = "The cluster, one of whose nodes must be within reach.")
    String cluster = "";

    int order(boolean blocked, String outcome)
        throws IOException, InterruptedException, AdminException {
      target
          .connect()
          .insist(client -> new MaintenanceClient(client).blockUser(name, cluster, blocked));
      output.print(
          Map.of("name", name, "cluster", cluster, "blocked", blocked),
          outcome.formatted(name, cluster));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "block",
      description = "Shut a user out of one cluster, even one that is cut from the catalog.")
  static final class Block extends Blocking {
    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      return order(true, "%s is blocked in cluster %s, until 'baton user unblock'.");
    }
  }

  @Command(name = "unblock", description = "Let a blocked user into a cluster again.")
  static final class Unblock extends Blocking {
    @Override
    public Integer call() throws IOException, InterruptedException, AdminException {
      return order(false, "%s is not blocked in cluster %s.");
    }
  }

  @Command(name = "list", description = "List the users.")
  static final class ListAll extends RealmCommand {

    @Override
    public Integer call() throws IOException, AdminException {
      Users.All all = target.connect().client().users();
      var table = new Table("NAME", "SUPER", "CREDENTIALS", "");
      for (Users.Entry user : all.users()) {
        table.add(
            user.name(),
            user.superUser() ? "yes" : "no",
            String.join(", ", user.mechanisms()),
            user.blocked() ? "blocked in this cluster" : "");
      }
      output.print(all, table);
      return ExitCode.OK;
    }
  }
}
