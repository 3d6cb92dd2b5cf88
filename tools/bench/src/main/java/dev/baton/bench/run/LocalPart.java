package dev.baton.bench.run;

import static java.util.Objects.requireNonNull;

import dev.baton.bench.check.Violations;
import dev.baton.bench.client.Auditor;
import dev.baton.bench.client.Count;
import dev.baton.bench.client.Countdown;
import dev.baton.bench.client.Filler;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recheck;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Replay;
import dev.baton.bench.light.Crowd;
import dev.baton.bench.light.CrowdPlan;
import dev.baton.bench.load.Load;
import dev.baton.bench.load.Plan;
import dev.baton.bench.report.HostCounters;
import dev.baton.bench.report.Progress;
import dev.baton.bench.report.Report;
import dev.baton.bench.report.Results;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * A share of a run whose clients, stock and light, are in this process and report to one record.
 */
final class LocalPart implements Part {
  private static final Duration AUDIT_INTERVAL = Duration.ofSeconds(1);

  /** With thousands of groups, auditing each in every round would be a load of its own. */
  private static final int LIGHT_QUESTIONS_A_ROUND = 5;

  private static final int LIGHT_GROUPS_A_QUESTION = 10;

  /** Only in a run that sets a retention. In any other, the audits at the end suffice. */
  private static final int ROUNDS_A_START_AUDIT = 5;

  private static final int MAX_FILLERS = 4;
  private static final int NAMED_GROUPS = 5;

  private final Job job;
  private final Plan plan;
  private final Duration patience;
  private final Recorder recorder;
  private final ClientFactory factory;
  private final Admin admin;
  private final List<Group> groups = new ArrayList<>();
  private final List<Group> stockGroups;
  private final @Nullable Group backlogGroup;
  private final Clients clients;
  private final @Nullable Crowd crowd;
  private final Auditor auditor;
  private final ViolationLog violationLog;
  private volatile @Nullable Thread auditing;
  private volatile Admin liveAdmin;
  private volatile boolean closed;
  private volatile @Nullable Long stoppedAtNanos;
  private volatile boolean checked;
  private volatile Optional<HostCounters> hostAtTiming = Optional.empty();
  private volatile List<HostCounters> hostWhileTimed = List.of();
  private int readBacks;

  LocalPart(Job job) {
    ClientLog.dropUnlessWritten();
    this.job = job;
    plan = Plan.of(job.run(), job.load(), job.share());
    Load load = plan.load();
    patience = job.patience();
    recorder = new Recorder(plan.partitionsByTopic(), load.scheduling().clockSkewMs());
    factory = new ClientFactory(load, job.bootstrap());
    admin = factory.admin();
    liveAdmin = admin;
    violationLog = new ViolationLog(recorder.violations, this::recheck, System.err::println);
    recorder.violations.listen(violationLog);
    clients = new Clients(recorder);
    stockGroups = plan.groups(recorder.topics);
    backlogGroup = plan.backlogGroup(recorder.topics);
    groups.addAll(stockGroups);
    if (backlogGroup != null) {
      groups.add(backlogGroup);
    }
    CrowdPlan light = plan.crowd(recorder.topics);
    crowd = light == null ? null : new Crowd(light, job.bootstrap(), recorder);
    if (light != null) {
      light.groups().forEach(each -> groups.add(each.group()));
      recorder.add(Count.PROCESSES, 1);
    }
    auditor = auditorOn(admin);
    recorder.meters.add(Count.CPU_MS, LocalPart::cpuMs);
  }

  @Override
  public void start() throws InterruptedException {
    createTopics();
    // A client that asks about a topic before its broker has heard of it might create it anew.
    if (!auditor.auditEnds(patience)) {
      throw new KafkaException("the new partitions have no leaders" + lastError());
    }
    learnRetention();
    if (backlogGroup != null) {
      fill(backlogGroup);
    }
    stockGroups.forEach(group -> clients.startGroup(group, factory));
    plan.rewindingGroups(recorder.topics)
        .forEach(group -> clients.startRewinder(group, factory, admin));
    plan.schedules(recorder.topics).forEach(schedule -> clients.startProducer(schedule, factory));
    if (crowd != null) {
      crowd.start();
    }
  }

  @Override
  public void settle() throws InterruptedException {
    LongSupplier unsettled =
        () ->
            clients.unsettledGroups().size()
                + (crowd == null ? 0 : crowd.unsettledProducers() + crowd.unsettledGroups());
    if (!new Countdown(unsettled, patience).await()) {
      String light =
          crowd == null
              ? ""
              : ", %d light groups and %d light producers"
                  .formatted(crowd.unsettledGroups(), crowd.unsettledProducers());
      throw new BenchException(
          "these groups did not settle: "
              + clients.unsettledGroups().stream().limit(NAMED_GROUPS).toList()
              + light
              + lastError());
    }
    auditing = recorder.startThread("bench-auditor", this::keepAuditing);
  }

  @Override
  public void startTiming() {
    recorder.clock.startTiming();
    recorder.meters.start();
    hostAtTiming = readHost();
  }

  @Override
  public Progress progress() {
    return new Tally(plan, recorder).progress(groups);
  }

  @Override
  public void storm() {
    requireNonNull(crowd).storm();
  }

  @Override
  public void surge(Bench.Surge surge) {
    long fromNanos = recorder.clock.timedFromNanos() + surge.start().toNanos();
    requireNonNull(crowd).surge(fromNanos, fromNanos + surge.length().toNanos(), surge.factor());
  }

  @Override
  public CompletableFuture<Optional<Results>> snapshot() {
    boolean whole = checked;
    Results soFar = results();
    Report.Traffic traffic = soFar.traffic();
    String gap =
        "%s was not checked to its end, with %d messages unanswered"
            .formatted(job.share(), traffic.sent() - traffic.acknowledged() - traffic.failed());
    return CompletableFuture.completedFuture(Optional.of(whole ? soFar : soFar.unchecked(gap)));
  }

  @Override
  public synchronized Results finish() throws InterruptedException {
    if (stoppedAtNanos == null) {
      long stopAtNanos = recorder.clock.nowNanos();
      stoppedAtNanos = stopAtNanos;
      stopAuditing();
      stopProducers(stopAtNanos);
      drain();
      groups.forEach(group -> recorder.finished(group, stopAtNanos));
      audit(auditor, "after the last commit");
      violationLog.awaitEvidence();
      auditor.close();
    }
    if (closed) {
      throw new BenchException("the bench was closed before it had checked the run");
    }
    checked = true;
    return results();
  }

  @Override
  public synchronized Results readBack(String bootstrap) throws InterruptedException {
    finish();
    checked = false;
    ClientFactory fresh = new ClientFactory(plan.load(), bootstrap);
    liveAdmin = fresh.admin();
    try (Auditor freshAuditor = auditorOn(liveAdmin)) {
      audit(freshAuditor, "on " + bootstrap);
      var consumer = fresh.loneReader();
      try {
        new Replay("read-back " + ++readBacks, consumer, recorder).run(patience, () -> closed);
      } finally {
        consumer.close(CloseOptions.timeout(Duration.ZERO));
      }
      violationLog.awaitEvidence();
    } catch (KafkaException e) {
      throw BenchException.of("cannot read back from " + bootstrap, e);
    }
    return finish();
  }

  @Override
  public void close() {
    closed = true;
    stopAuditing();
    auditor.close();
    clients.abort();
    if (crowd != null) {
      crowd.close();
    }
  }

  private Results results() {
    Long stopped = stoppedAtNanos;
    return new Tally(plan, recorder)
        .results(
            job.run(),
            job.share(),
            stopped == null ? recorder.clock.nowNanos() : stopped,
            stopped == null ? hostSinceTiming() : hostWhileTimed);
  }

  private List<HostCounters> hostSinceTiming() {
    return hostAtTiming.flatMap(start -> readHost().map(now -> now.since(start))).stream().toList();
  }

  private Auditor auditorOn(Admin client) {
    return new Auditor(client, groups, crowd == null ? 1 : LIGHT_GROUPS_A_QUESTION, recorder);
  }

  private void createTopics() throws InterruptedException {
    short replicas = (short) plan.load().topics().replicas();
    var options =
        new CreateTopicsOptions().timeoutMs(Math.clamp(patience.toMillis(), 1, Integer.MAX_VALUE));
    List<NewTopic> topics =
        recorder.topics.stream()
            .map(topic -> new NewTopic(topic.name(), topic.partitions().size(), replicas))
            .map(topic -> topic.configs(plan.load().topics().configs()))
            .toList();
    Admin once = factory.adminWithoutRetries();
    try {
      new TopicCreation(some -> once.createTopics(some, options).values(), recorder, patience)
          .create(topics);
    } finally {
      once.close(Duration.ZERO);
    }
  }

  /** All the topics have the same configs. */
  private void learnRetention() throws InterruptedException {
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, recorder.topics.getFirst().name());
    try {
      Config config = requireNonNull(admin.describeConfigs(List.of(topic)).all().get().get(topic));
      ToLongFunction<String> number = name -> Long.parseLong(config.get(name).value());
      String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
      boolean deletes = policy.contains(TopicConfig.CLEANUP_POLICY_DELETE);
      recorder.retention.set(
          deletes ? number.applyAsLong(TopicConfig.RETENTION_MS_CONFIG) : -1,
          deletes ? number.applyAsLong(TopicConfig.RETENTION_BYTES_CONFIG) : -1);
      if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
        recorder.retention.setCompacted(number.applyAsLong(TopicConfig.DELETE_RETENTION_MS_CONFIG));
      }
    } catch (ExecutionException e) {
      // A user who may not describe configs can still run a load, but for the check of retention.
      recorder.error("describe configs", topic.name(), e);
    }
  }

  private List<String> recheck(Violations.Dispute dispute) {
    var options = new DescribeClusterOptions().timeoutMs(Recheck.TIMEOUT_MS);
    var brokers = liveAdmin.describeCluster(options).nodes().toCompletionStage();
    return factory.recheck(dispute, brokers.toCompletableFuture().join());
  }

  private void fill(Group slow) throws InterruptedException {
    int fillers = Math.ceilDiv(MAX_FILLERS, job.share().count());
    Filler filler = new Filler(slow.topics().getFirst(), plan.load().backlog().bytes(), recorder);
    if (!filler.fill(Stream.generate(factory::filler).limit(fillers).toList(), patience)) {
      throw new KafkaException("the backlog could not be filled" + lastError());
    }
    clients.startBacklogGroup(slow, factory);
  }

  private void stopProducers(long stopAtNanos) throws InterruptedException {
    if (backlogGroup != null) {
      recorder.add(Count.BACKLOG_UNREAD, backlogGroup.lag());
    }
    recorder.meters.stop(recorder::add);
    hostWhileTimed = hostSinceTiming();
    if (crowd != null) {
      crowd.stopSendingAt(stopAtNanos);
    }
    clients.stopProducers(stopAtNanos, patience);
    if (crowd != null) {
      crowd.stopProducers(patience);
    }
  }

  /** Groups that were behind catch up only once nothing that is timed is left to wait for. */
  private void drain() throws InterruptedException {
    while (!closed && System.currentTimeMillis() <= recorder.lastDeliveryEpochMs.get()) {
      Thread.sleep(Duration.ofMillis(50));
    }
    audit(auditor, "after the last send");
    boolean keptUp = awaitEnd(group -> !group.lagging());
    clients.stopRewinders(patience);
    clients.catchUp();
    if (crowd != null) {
      crowd.catchUp();
    }
    awaitEnd(group -> keptUp || group.lagging());
    clients.stopMembers(patience);
    if (crowd != null) {
      crowd.stopMembers(patience);
    }
  }

  private boolean awaitEnd(Predicate<Group> chosen) throws InterruptedException {
    LongSupplier lag = () -> groups.stream().filter(chosen).mapToLong(Group::lag).sum();
    return new Countdown(() -> closed ? 0 : lag.getAsLong(), patience).await();
  }

  private void keepAuditing() {
    boolean expires = plan.load().topics().configs().containsKey(TopicConfig.RETENTION_MS_CONFIG);
    int round = 0;
    try {
      while (!closed) {
        auditor.audit(crowd == null ? Integer.MAX_VALUE : LIGHT_QUESTIONS_A_ROUND);
        if (expires && round++ % ROUNDS_A_START_AUDIT == 0) {
          auditor.auditStarts();
        }
        Thread.sleep(AUDIT_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The load has stopped.
    }
  }

  private void stopAuditing() {
    Thread running = auditing;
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

  private String lastError() {
    var errors = recorder.errors.list();
    var violations = recorder.violations.list();
    if (!violations.isEmpty()) {
      return "; " + violations.getFirst().examples().getFirst().detail();
    }
    return errors.isEmpty() ? "" : "; " + errors.getLast().firstDetail();
  }

  private Optional<HostCounters> readHost() {
    return HostCounters.read("part" + (job.host() + 1));
  }

  private static long cpuMs() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }
}
