package dev.baton.cli.training;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.baton.bench.load.Light;
import dev.baton.bench.load.Load;
import dev.baton.bench.load.Preset;
import dev.baton.bench.load.Scheduling;
import dev.baton.bench.run.Bench;
import dev.baton.cli.console.Deadline;
import dev.baton.cli.console.Failure;
import dev.baton.cli.local.LocalNode;
import dev.baton.cli.local.LocalRealm;
import dev.baton.cli.local.ScratchRealm;
import dev.baton.cli.operate.Admin;
import dev.baton.cli.operate.MovePhase;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.server.AdminException;
import dev.baton.server.MaintenanceClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/**
 * Records the classes, lambdas and method profiles that a node and the command line use.
 *
 * <p>The JVM records a single process, and no one node plays every part. So both clusters, with
 * both stores, run in one JVM. The clients stay out of it, as a node has no use for their classes.
 */
public final class Training {
  // The launcher knows these names.
  private static final String NODE_CACHE = "node.aot";
  private static final String COMMAND_CACHE = "command.aot";

  private static final String CLASS_LOG = "classes.log";
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);
  private static final int CORES = Math.min(Runtime.getRuntime().availableProcessors(), 8);

  /** Only methods that ran often enough to be compiled get a profile, so handoffs are many. */
  private static final int PARTITIONS = 40 * CORES;

  private static final int TOPICS = 8 * CORES;
  private static final int ROUND_TRIPS = 2;
  private static final int MESSAGES_PER_SECOND = 1_000 * CORES;
  private static final int HANDOFFS_PER_SECOND = 25 * CORES;

  private final ScratchRealm scratch;
  private final LocalRealm realm;
  private final PrintWriter out;

  private Training(ScratchRealm scratch, PrintWriter out) {
    this.scratch = scratch;
    this.realm = scratch.realm();
    this.out = out;
  }

  public static boolean isDone(Path cacheFolder) {
    return Files.exists(cacheFolder.resolve(NODE_CACHE));
  }

  /** Fills the folder. Nodes may start meanwhile, as each file appears whole. */
  public static void run(Path cacheFolder, PrintWriter out)
      throws IOException, InterruptedException, AdminException {
    Files.createDirectories(cacheFolder);
    if (!Files.isWritable(cacheFolder)) {
      throw new Failure("cannot write to " + cacheFolder);
    }
    try (ScratchRealm scratch = new ScratchRealm("baton-training-", /* keepsFolder= */ false)) {
      new Training(scratch, out).play(cacheFolder);
    }
  }

  private void play(Path cacheFolder) throws IOException, InterruptedException, AdminException {
    out.println("Starting two clusters in " + realm.folder().path());
    List<LocalNode> source = realm.up(scratch.spec("old", 3, "segments", null), deadline());
    List<LocalNode> target = realm.up(scratch.spec("new", 3, "packs", "old"), deadline());

    // Starting again from their disks puts recovery on the record.
    List<LocalNode> nodes = realm.folder().nodes();
    realm.kill(nodes);
    String recording = recordingTo(NODE_CACHE) + " " + TrainedClasses.loggingTo(CLASS_LOG);
    realm.startInOneProcess(nodes, "-Xmx1g " + recording, deadline());

    out.println("Moving a load between them");
    Admin admin =
        Admin.connect(target.stream().map(LocalNode::admin).toList(), realm.folder().access());
    try (Bench bench = Bench.start(load(), LocalNode.bootstrap(source))) {
      bench.awaitWarm();
      for (int trip = 0; trip < ROUND_TRIPS; trip++) {
        bench.storm();
        move(admin, "old", "new");
        bench.storm();
        move(admin, "new", "old");
      }
      drainAndReturn(admin, List.of(source.getFirst().id()));
      bench.finish();
    }

    out.println("Writing the caches");
    Path folder = realm.folder().path();
    realm.runCommand(recordingTo(COMMAND_CACHE), deadline(), "status", "--local", ".");
    try (var log = Files.lines(folder.resolve(CLASS_LOG))) {
      Files.write(folder.resolve(TrainedClasses.FILE), TrainedClasses.namedIn(log));
    }
    realm.awaitStop(nodes.subList(0, 1), deadline());
    install(folder.resolve(TrainedClasses.FILE), cacheFolder);
    install(folder.resolve(COMMAND_CACHE), cacheFolder);
    install(folder.resolve(NODE_CACHE), cacheFolder);
  }

  private static void move(Admin admin, String from, String to)
      throws AdminException, InterruptedException {
    var request = new MoveRequest(from, to, List.of(), HANDOFFS_PER_SECOND, 0);
    admin.insist(client -> client.startMove(request));
    admin.awaitPhase(MovePhase.RELEASED, OptionalLong.empty(), deadline(), _ -> {});
  }

  /** What a rolling upgrade does to each node. */
  private static void drainAndReturn(Admin admin, List<Integer> nodes)
      throws AdminException, InterruptedException {
    admin.insist(client -> new MaintenanceClient(client).drain(nodes, List.of()));
    Thread.sleep(Duration.ofSeconds(2));
    admin.insist(client -> new MaintenanceClient(client).undrain(nodes));
    Thread.sleep(Duration.ofSeconds(1));
  }

  private static void install(Path made, Path cacheFolder) throws IOException {
    if (!Files.exists(made)) {
      throw new Failure("the JVM did not write " + made.getFileName());
    }
    Path draft = cacheFolder.resolve("draft-" + ProcessHandle.current().pid());
    try {
      Files.write(draft, Files.readAllBytes(made));
      // The JVM does not check a cache's contents, so a power loss must not leave half of one.
      try (FileChannel file = FileChannel.open(draft, WRITE)) {
        file.force(/* metaData= */ true);
      }
      Files.move(draft, cacheFolder.resolve(made.getFileName()), ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private static String recordingTo(String file) {
    return "-XX:AOTCacheOutput=" + file;
  }

  /** Compiled code is thrown away when it first takes a branch that this load never took. */
  private static Load load() {
    return Preset.SMALL
        .load()
        .with(Light.DEFAULT)
        .with(new Load.Topics(TOPICS, PARTITIONS, Load.Topics.DEFAULT_REPLICAS))
        .with(Load.Producers.usual(PARTITIONS, MESSAGES_PER_SECOND))
        .with(new Load.Groups(TOPICS, 2, 1, Load.Protocol.MIXED, Load.CommitStyle.MIXED, 200))
        .with(new Scheduling(5, 100, 1_000, 1, 0));
  }

  private static Deadline deadline() {
    return Deadline.after(STEP_TIMEOUT);
  }
}
