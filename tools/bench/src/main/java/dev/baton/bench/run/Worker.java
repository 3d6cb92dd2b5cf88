package dev.baton.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The main class of a process that runs one part for a {@link WorkerPart}. Standard input carries
 * the job and then calls, and standard output the replies, as one line of JSON each. The process
 * ends when its input does, so it never outlives its parent.
 */
public final class Worker {
  public static final ObjectMapper JSON = new ObjectMapper().registerModule(new JavaTimeModule());

  enum Verb {
    START,
    SETTLE,
    START_TIMING,
    PROGRESS,
    STORM,
    SURGE,
    SNAPSHOT,
    FINISH,
    READ_BACK
  }

  record Call(long id, Verb verb, JsonNode argument) {}

  record Reply(long id, JsonNode result, @Nullable String error) {}

  private Worker() {}

  /** The one argument, if there is one, is the file for the clients' log. */
  public static void main(String[] arguments) throws IOException {
    PrintStream replies = new PrintStream(System.out, true, UTF_8);
    System.setOut(System.err);
    if (arguments.length > 0) {
      ClientLog.writeTo(Path.of(arguments[0]));
    }
    BufferedReader calls = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    // Ctrl-C reaches every process of the terminal, but stopping the run is up to the parent.
    try (StopSignal signal = new StopSignal()) {
      Part part = new LocalPart(JSON.readValue(calls.readLine(), Part.Job.class));
      for (String line; (line = calls.readLine()) != null; ) {
        Call call = JSON.readValue(line, Call.class);
        Thread.ofPlatform().daemon().start(() -> replies.println(answer(part, call)));
      }
      signal.exitWith(0);
    }
    Runtime.getRuntime().halt(0);
  }

  private static JsonNode answer(Part part, Call call) {
    try {
      return JSON.valueToTree(new Reply(call.id(), JSON.valueToTree(run(part, call)), null));
    } catch (RuntimeException | InterruptedException e) {
      return JSON.valueToTree(new Reply(call.id(), JSON.nullNode(), BenchException.reasonFor(e)));
    }
  }

  private static Object run(Part part, Call call) throws InterruptedException {
    switch (call.verb()) {
      case START -> part.start();
      case SETTLE -> part.settle();
      case START_TIMING -> part.startTiming();
      case STORM -> part.storm();
      case SURGE -> part.surge(JSON.convertValue(call.argument(), Bench.Surge.class));
      case SNAPSHOT -> {
        return part.snapshot().join().orElseThrow();
      }
      case PROGRESS -> {
        return part.progress();
      }
      case FINISH -> {
        return part.finish();
      }
      case READ_BACK -> {
        return part.readBack(call.argument().asText());
      }
    }
    return true;
  }
}
