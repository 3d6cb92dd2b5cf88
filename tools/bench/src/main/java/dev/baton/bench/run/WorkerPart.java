package dev.baton.bench.run;

import static dev.baton.bench.load.Load.require;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.OperatingSystemMXBean;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.Results;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A share of a run in a {@link Worker} process that this one starts. Thread-safe. */
final class WorkerPart implements Part {
  /**
   * Besides those of jvm.options. Little survives, so a larger young generation only pauses less.
   */
  private static final List<String> OWN_FLAGS =
      List.of(
          "-Xms512m",
          "-Xmx2g",
          "-Xmn256m",
          "-XX:ActiveProcessorCount=4",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-XX:-UsePerfData",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow");

  private static final long USUAL_BYTES = 1L << 30;

  /** A worker that is frozen or out of memory must not keep the others' results from the report. */
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(10);

  private static final Worker.Reply LATE = new Worker.Reply(-1, Worker.JSON.nullNode(), null);

  private final String name;
  private final Process process;
  private final PrintWriter calls;
  private final AtomicLong nextId = new AtomicLong();
  private final Map<Long, CompletableFuture<Worker.Reply>> pending = new ConcurrentHashMap<>();
  private final CompletableFuture<Worker.Reply> ended = new CompletableFuture<>();
  private volatile Progress lastProgress = new Progress(0, 0, 0, 0, 0, 0);
  private volatile Optional<Results> lastSnapshot = Optional.empty();

  /** The job goes through standard input, because client properties may be secret. */
  WorkerPart(Job job) {
    name = "worker %d of %d".formatted(job.share().index() + 1, job.share().count());
    // Linux shares the CPU among sessions first. In one, all workers would weigh as one broker.
    List<String> command = new ArrayList<>(List.of("setsid", "--wait"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(sharedFlags());
    command.addAll(OWN_FLAGS);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Worker.class.getName()));
    ClientLog.file().ifPresent(file -> command.add(file + "." + (job.share().index() + 1)));
    try {
      process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      throw BenchException.of("cannot start " + name, e);
    }
    calls = new PrintWriter(process.outputWriter(UTF_8), true);
    calls.println(Worker.JSON.<JsonNode>valueToTree(job));
    Thread.ofPlatform().daemon().name("bench-" + name).start(this::readReplies);
  }

  /** Refuses a load that would drive this host, and perhaps its brokers, out of memory. */
  static void requireMemoryFor(int processes) {
    long bytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    require(
        processes == 1 || processes * USUAL_BYTES <= bytes,
        "%d workers need about 1 GiB each, and this host has %d: use --scale or --part"
            .formatted(processes, bytes >> 30));
  }

  @Override
  public void start() {
    call(Worker.Verb.START, "", Boolean.class);
  }

  @Override
  public void settle() {
    call(Worker.Verb.SETTLE, "", Boolean.class);
  }

  @Override
  public void startTiming() {
    call(Worker.Verb.START_TIMING, "", Boolean.class);
  }

  @Override
  public Progress progress() {
    Worker.Reply reply =
        ask(Worker.Verb.PROGRESS, "")
            .completeOnTimeout(LATE, SNAPSHOT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!reply.equals(LATE)) {
      lastProgress = resultOf(reply, Progress.class);
    }
    return lastProgress;
  }

  @Override
  public void storm() {
    call(Worker.Verb.STORM, "", Boolean.class);
  }

  @Override
  public void surge(Bench.Surge surge) {
    call(Worker.Verb.SURGE, surge, Boolean.class);
  }

  @Override
  public CompletableFuture<Optional<Results>> snapshot() {
    return ask(Worker.Verb.SNAPSHOT, "")
        .thenAccept(reply -> lastSnapshot = Optional.of(resultOf(reply, Results.class)))
        .orTimeout(SNAPSHOT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .handle((_, _) -> lastSnapshot);
  }

  @Override
  public Results finish() {
    return call(Worker.Verb.FINISH, "", Results.class);
  }

  @Override
  public Results readBack(String bootstrap) {
    return call(Worker.Verb.READ_BACK, bootstrap, Results.class);
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }

  private static List<String> sharedFlags() {
    try (InputStream file = requireNonNull(WorkerPart.class.getResourceAsStream("jvm.options"))) {
      return new String(file.readAllBytes(), UTF_8)
          .lines()
          .filter(it -> it.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw BenchException.of("cannot read the bench's JVM options", e);
    }
  }

  private <T> T call(Worker.Verb verb, Object argument, Class<T> type) {
    return resultOf(ask(verb, argument).join(), type);
  }

  private CompletableFuture<Worker.Reply> ask(Worker.Verb verb, Object argument) {
    long id = nextId.getAndIncrement();
    CompletableFuture<Worker.Reply> answered = new CompletableFuture<>();
    pending.put(id, answered);
    Worker.Call call = new Worker.Call(id, verb, Worker.JSON.valueToTree(argument));
    calls.println(Worker.JSON.<JsonNode>valueToTree(call));
    return answered.applyToEither(ended, either -> either);
  }

  private <T> T resultOf(Worker.Reply reply, Class<T> type) {
    if (reply.error() != null) {
      throw new BenchException(name + ": " + reply.error());
    }
    return Worker.JSON.convertValue(reply.result(), type);
  }

  private void readReplies() {
    String cause;
    try (BufferedReader replies = process.inputReader(UTF_8)) {
      for (String line; (line = replies.readLine()) != null; ) {
        if (!line.startsWith("{")) {
          System.err.println(line); // From the JVM or an agent, such as a thread dump.
          continue;
        }
        Worker.Reply reply = Worker.JSON.readValue(line, Worker.Reply.class);
        requireNonNull(pending.remove(reply.id())).complete(reply);
      }
      cause = "it ended with exit code " + process.waitFor();
    } catch (IOException | InterruptedException e) {
      cause = BenchException.reasonFor(e);
    }
    ended.complete(new Worker.Reply(-1, Worker.JSON.nullNode(), cause));
  }
}
