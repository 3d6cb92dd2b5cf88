package dev.baton.cli.option;

import dev.baton.cli.console.Failure;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.RealmFolder;
import dev.baton.cli.operate.Admin;
import dev.baton.server.AdminAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say which realm to operate, and with what secret. */
public final class Target {
  @Option(
      names = "--admin",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The admin addresses of any nodes.")
  @Nullable List<String> addresses;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      defaultValue = "${env:BATON_SECRET_FILE}",
      description = "Your secret, for --admin. Default: the file in BATON_SECRET_FILE.")
  @Nullable Path secretFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:BATON_CA_FILE}",
      description =
          "Use TLS, and trust these PEM certificates. Default: the file in BATON_CA_FILE.")
  @Nullable Path caFile;

  @Option(
      names = "--local",
      paramLabel = "DIR",
      description = "A local realm, which gives the secret, and the addresses unless --admin does.")
  public @Nullable Path local;

  public Admin connect() throws IOException {
    if (local != null) {
      RealmFolder realm = RealmFolder.existing(local);
      return addresses == null ? connect(realm) : Admin.connect(addresses, realm.access());
    }
    if (addresses == null) {
      throw new Failure("name the realm with --admin HOST:PORT or --local DIR");
    }
    if (secretFile == null) {
      throw new Failure("--admin needs the secret: use --secret-file or set BATON_SECRET_FILE");
    }
    return Admin.connect(addresses, AdminAccess.read(secretFile, caFile));
  }

  public static Admin connect(RealmFolder realm) throws IOException {
    return Admin.connect(inOrderOfAsking(realm.awakeNodes()), realm.access());
  }

  /**
   * The newest cluster comes first, as the one least likely to be on its way out. Only a few nodes
   * are asked, and a cluster that is cut from the catalog can do little, so the clusters take
   * turns.
   */
  static List<String> inOrderOfAsking(List<LocalNode> oldestFirst) {
    var turns = new TreeMap<Integer, List<String>>();
    var counts = new HashMap<String, Integer>();
    for (LocalNode node : oldestFirst.reversed()) {
      int turn = counts.merge(node.cluster(), 1, Integer::sum);
      turns.computeIfAbsent(turn, _ -> new ArrayList<>()).add(node.admin());
    }
    return turns.values().stream().flatMap(List::stream).toList();
  }
}
