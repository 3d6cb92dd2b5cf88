package dev.baton.bench;

import dev.baton.bench.client.Auditor;
import dev.baton.bench.client.Countdown;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Replay;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A running load: {@link #start}, {@link #awaitWarm}, {@link #finish}, and then {@link #readBack}
 * as often as wanted. {@link #progress} and {@link #close} may be called from any thread at any
 * time.
 */
public final class Bench implements AutoCloseable {
  /** Twice a stock client's request timeout, which it must wait out on a silent node. */
  public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

  private static final Duration AUDIT_INTERVAL = Duration.ofSeconds(1);

  private final Plan plan;
  private final Duration patience;
  private final Recorder recorder;
  private final List<Group> groups;
  private final Clients clients;
  private final Auditor auditor;
  private final CompletableFuture<Boolean> warm = new CompletableFuture<>();
  private volatile @Nullable Thread supervisor;
  private volatile boolean closed;
  private @Nullable Long stoppedAtNanos;
  private int readBacks;

  private Bench(Load load, Admin admin, Duration patience) {
    this.plan = Plan.fresh(load);
    this.patience = patience;
    recorder = new Recorder(plan.topicNames(), load.topics().partitions());
    groups = plan.groups(recorder.topics);
    clients = new Clients(recorder);
    auditor = new Auditor(admin, groups, recorder);
  }

  /** Creates fresh topics and starts the clients. */
  public static Bench start(Load load, String bootstrap) {
    return start(load, bootstrap, DEFAULT_PATIENCE);
  }

  /**
   * Creates fresh topics and starts the clients.
   *
   * @param patience how long starting, draining or reading back may go without progress
   */
  public static Bench start(Load load, String bootstrap, Duration patience) {
    ClientLog.dropUnlessWritten();
    ClientFactory factory = new ClientFactory(load, bootstrap);
    Bench bench = null;
    try {
      Admin admin = factory.admin();
      bench = new Bench(load, admin, patience);
      bench.createTopics(admin);
      bench.startClients(factory);
      return bench;
    } catch (KafkaException | ExecutionException | InterruptedException e) {
      if (bench != null) {
        bench.close();
      }
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw BenchException.of("cannot start the load on " + bootstrap, e);
    }
  }

  /** Returns once every group has settled, the warm-up is over and timing has begun. */
  public void awaitWarm() throws InterruptedException {
    try {
      warm.get();
    } catch (ExecutionException e) {
      throw BenchException.of("the warm-up did not end", e);
    }
  }

  /** Whether {@link #awaitWarm} would return or throw at once. */
  public boolean isWarmUpOver() {
    return warm.isDone();
  }

  public Progress progress() {
    return new Tally(plan, recorder).progress(groups);
  }

  /** Stops producing, lets every group reach the end, closes the clients and checks the record. */
  public synchronized Report finish() throws InterruptedException {
    if (stoppedAtNanos == null) {
      long stopAtNanos = recorder.clock.nowNanos();
      stoppedAtNanos = stopAtNanos;
      stopSupervisor();
      clients.stopProducers(stopAtNanos, patience);
      audit(auditor, "after the last send");
      clients.catchUp();
      new Countdown(() -> closed ? 0 : groups.stream().mapToLong(Group::lag).sum(), patience)
          .await();
      clients.stopMembers(patience);
      groups.forEach(group -> recorder.finished(group, stopAtNanos));
      audit(auditor, "after the last commit");
      auditor.close();
    }
    return report(stoppedAtNanos);
  }

  /**
   * Finishes if need be, then has fresh clients read every message and every group's commits, and
   * checks them against the record.
   *
   * @return the run's report, with whatever the reading back has added to it
   */
  public synchronized Report readBack(String bootstrap) throws InterruptedException {
    finish();
    ClientFactory factory = new ClientFactory(plan.load(), bootstrap);
    try (Auditor fresh = new Auditor(factory.admin(), groups, recorder)) {
      audit(fresh, "on " + bootstrap);
      Consumer<byte[], byte[]> consumer = factory.loneReader();
      try {
        new Replay("read-back " + ++readBacks, consumer, recorder).run(patience, () -> closed);
      } finally {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    } catch (KafkaException e) {
      throw BenchException.of("cannot read back from " + bootstrap, e);
    }
    return finish();
  }

  /** Stops every client at once, without draining. The topics stay. */
  @Override
  public void close() {
    closed = true;
    stopSupervisor();
    auditor.close();
    clients.abort();
  }

  private void createTopics(Admin admin) throws ExecutionException, InterruptedException {
    short replicas = (short) plan.load().topics().replicas();
    List<NewTopic> topics =
        recorder.topics.stream()
            .map(topic -> new NewTopic(topic.name(), topic.partitions().size(), replicas))
            .toList();
    var options =
        new CreateTopicsOptions().timeoutMs(Math.clamp(patience.toMillis(), 1, Integer.MAX_VALUE));
    admin.createTopics(topics, options).all().get();
  }

  private void startClients(ClientFactory factory) throws InterruptedException {
    // A client that asks about a topic before its broker has heard of it might create it anew.
    if (!auditor.auditEnds(patience)) {
      throw new KafkaException("the new partitions have no leaders" + lastError());
    }
    groups.forEach(group -> clients.startGroup(group, factory));
    plan.schedules(recorder.topics).forEach(schedule -> clients.startProducer(schedule, factory));
    supervisor = recorder.startThread("bench-supervisor", this::supervise);
  }

  /** Ends the warm-up, and audits until the load stops. */
  private void supervise() {
    try {
      if (!new Countdown(() -> clients.unsettledGroups().size(), patience).await()) {
        String unsettled =
            "these groups did not settle: " + clients.unsettledGroups() + lastError();
        warm.completeExceptionally(new BenchException(unsettled));
        return;
      }
      long warmAtNanos = recorder.clock.nowNanos() + plan.load().warmUp().toNanos();
      while (true) {
        auditor.audit();
        long leftNanos = warmAtNanos - recorder.clock.nowNanos();
        if (leftNanos <= 0 && !warm.isDone()) {
          recorder.clock.startTiming();
          warm.complete(true);
        }
        boolean last = leftNanos > 0 && leftNanos < AUDIT_INTERVAL.toNanos();
        Thread.sleep(last ? Duration.ofNanos(leftNanos) : AUDIT_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The load has stopped.
    } finally {
      warm.completeExceptionally(new BenchException("the load stopped first"));
    }
  }

  private void stopSupervisor() {
    Thread running = supervisor;
    if (running != null) {
      running.interrupt();
    }
  }

  private void audit(Auditor by, String when) throws InterruptedException {
    if (!closed && !by.auditAll(patience)) {
      recorder.violations.add(
          Recorder.UNCHECKED, "could not read all end offsets and commits " + when);
    }
  }

  private Report report(long stopAtNanos) {
    if (closed) {
      throw new BenchException("the bench was closed before it had checked the run");
    }
    return new Tally(plan, recorder).report(stopAtNanos);
  }

  private String lastError() {
    var errors = recorder.errors.list();
    return errors.isEmpty() ? "" : "; " + errors.getLast().firstDetail();
  }
}
