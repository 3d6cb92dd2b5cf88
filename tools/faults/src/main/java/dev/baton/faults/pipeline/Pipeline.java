package dev.baton.faults.pipeline;

import static dev.baton.faults.pipeline.Processor.INPUT;
import static dev.baton.faults.pipeline.Processor.OUTPUT;
import static dev.baton.faults.pipeline.Processor.PARTITIONS;
import static dev.baton.faults.pipeline.Processor.POLL;

import dev.baton.faults.rig.Broken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Feeds transfers to a group of transactional {@link Processor}s, and follows their output. Each
 * transfer must be counted once, and nothing that was aborted may be read.
 */
public final class Pipeline implements AutoCloseable {
  private static final int PROCESSORS = 3;
  private static final Duration FEED_INTERVAL = Duration.ofMillis(20);

  /** Longer than a stock producer's transaction timeout, which ends what a zombie has left open. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final StockClients clients;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Outcomes outcomes = new Outcomes();
  private final Queue<Posting> followed = new ConcurrentLinkedQueue<>();
  private final Future<Long> fed;
  private final Future<?> follower;
  private volatile boolean feeding = true;
  private volatile boolean running = true;

  public Pipeline(String bootstrap) throws ExecutionException, InterruptedException {
    clients = new StockClients(bootstrap);
    try (Admin admin = clients.admin()) {
      var topics = Stream.of(INPUT, OUTPUT).map(it -> new NewTopic(it, PARTITIONS, (short) 3));
      admin.createTopics(topics.toList()).all().get();
    }
    fed = threads.submit(this::feed);
    follower = threads.submit(() -> readOutput(followed));
    for (int i = 0; i < PROCESSORS; i++) {
      start(new Processor.Identity("processor-" + i, "processor-" + i));
    }
  }

  /** Returns once transactions have aborted and zombies have been fenced. */
  public void awaitWarm() throws InterruptedException {
    if (!await(outcomes::hasAbortedAndFenced)) {
      throw new Broken("the pipeline has not got going: " + outcomes + " " + errors());
    }
    outcomes.groupHasFormed();
  }

  /** Those that processors have got before they were replaced. */
  public List<String> errors() {
    return outcomes.errors();
  }

  /**
   * Ends the input, and judges the output as it was followed, and as a fresh consumer reads it.
   *
   * @return a summary
   */
  public String finish() throws ExecutionException, InterruptedException {
    feeding = false;
    long transfers = fed.get();
    // If the time runs out, the check names what is missing.
    var _ = await(() -> followed.size() >= transfers * Posting.Kind.values().length);
    close();
    follower.get();
    var readBack = new ArrayList<Posting>();
    readOutput(readBack);
    for (List<Posting> read : List.of(List.copyOf(followed), readBack)) {
      List<String> violations = outcomes.violations(transfers, read);
      if (!violations.isEmpty()) {
        throw new Broken(
            violations.size() + " violations in the pipeline, first: " + violations.getFirst());
      }
    }
    return transfers + " transfers counted once, with " + outcomes;
  }

  @Override
  public void close() {
    synchronized (this) {
      feeding = false;
      running = false;
    }
    threads.close();
  }

  private synchronized void start(Processor.Identity identity) {
    if (running) {
      threads.execute(
          () -> new Processor(clients, identity, outcomes, this::start).run(() -> running));
    }
  }

  /** Gives the number of transfers, once all are acknowledged. */
  private long feed() throws ExecutionException, InterruptedException {
    var sends = new ArrayList<Future<?>>();
    try (var producer = clients.producer(Map.of())) {
      for (int transfer = 0; feeding; transfer++) {
        sends.add(
            producer.send(new ProducerRecord<>(INPUT, transfer % PARTITIONS, null, "" + transfer)));
        Thread.sleep(FEED_INTERVAL);
      }
    }
    for (Future<?> send : sends) {
      send.get();
    }
    return sends.size();
  }

  /** Reads until the pipeline has stopped, and then past all that was written, aborted or not. */
  private void readOutput(Collection<Posting> into) {
    var partitions =
        IntStream.range(0, PARTITIONS).mapToObj(it -> new TopicPartition(OUTPUT, it)).toList();
    try (var consumer = clients.consumer(Map.of());
        Admin admin = clients.admin()) {
      consumer.assign(partitions);
      Runnable poll = () -> consumer.poll(POLL).forEach(it -> into.add(Posting.parse(it.value())));
      while (running) {
        poll.run();
      }
      var ends =
          admin
              .listOffsets(
                  partitions.stream().collect(Collectors.toMap(it -> it, _ -> OffsetSpec.latest())))
              .all()
              .get();
      BooleanSupplier atEnd =
          () -> {
            poll.run();
            return ends.entrySet().stream()
                .allMatch(it -> consumer.position(it.getKey()) >= it.getValue().offset());
          };
      if (!await(atEnd)) {
        throw new Broken(
            "a transaction stays open: readers stop at " + consumer.endOffsets(partitions));
      }
    } catch (ExecutionException | InterruptedException e) {
      throw new IllegalStateException("cannot read the pipeline's output", e);
    }
  }

  private static boolean await(BooleanSupplier condition) throws InterruptedException {
    long endNanos = System.nanoTime() + PATIENCE.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() > endNanos) {
        return false;
      }
      Thread.sleep(10);
    }
    return true;
  }
}
