package dev.baton.bench.run;

import dev.baton.bench.client.Countdown;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.Member;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Rewinder;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.client.Sender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;

/** A part's stock producers and group members, which start and stop together. Thread-safe. */
final class Clients {
  /** A lagging member reads one message for every so many that are acknowledged. */
  private static final int LAG_FACTOR = 10;

  /** The backlog's group reads at a pace that would take so long. */
  private static final Duration BACKLOG_READING_TIME = Duration.ofHours(1);

  private record RunningGroup(Group group, List<Member> members) {}

  private final Recorder recorder;
  private final List<Sender> senders = new CopyOnWriteArrayList<>();
  private final List<Member> members = new CopyOnWriteArrayList<>();
  private final List<RunningGroup> groups = new CopyOnWriteArrayList<>();
  private final List<Thread> senderThreads = new CopyOnWriteArrayList<>();
  private final List<Thread> memberThreads = new CopyOnWriteArrayList<>();
  private final List<Rewinder> rewinders = new CopyOnWriteArrayList<>();
  private final List<Thread> rewinderThreads = new CopyOnWriteArrayList<>();

  Clients(Recorder recorder) {
    this.recorder = recorder;
  }

  void startGroup(Group group, ClientFactory factory) {
    long before = recorder.acknowledged.sum();
    start(
        group,
        factory::member,
        () -> Math.ceilDiv(recorder.acknowledged.sum() - before, LAG_FACTOR));
  }

  void startBacklogGroup(Group group, ClientFactory factory) {
    double messagesPerNano = (double) group.lag() / BACKLOG_READING_TIME.toNanos();
    long fromNanos = recorder.clock.nowNanos();
    start(
        group,
        factory::slowMember,
        () -> (long) Math.ceil((recorder.clock.nowNanos() - fromNanos) * messagesPerNano));
  }

  private void start(
      Group group, Function<Group, Consumer<byte[], byte[]>> consumers, LongSupplier allowance) {
    List<Member> started = new ArrayList<>();
    for (int number = 0; number < group.members(); number++) {
      Member member = new Member(group, number, consumers.apply(group), allowance, recorder);
      started.add(member);
      members.add(member);
      memberThreads.add(member.start());
    }
    groups.add(new RunningGroup(group, started));
  }

  void startProducer(Schedule schedule, ClientFactory factory) {
    Sender sender = new Sender(senders.size(), factory.producer(), schedule, recorder);
    senders.add(sender);
    senderThreads.add(sender.start());
  }

  void startRewinder(Group group, ClientFactory factory, Admin admin) {
    Rewinder rewinder = new Rewinder(group, factory.member(group), admin, recorder);
    rewinders.add(rewinder);
    rewinderThreads.add(rewinder.start());
  }

  /** The groups whose first assignment is still to come, or is bound to change. */
  List<String> unsettledGroups() {
    return groups.stream().filter(each -> !isSettled(each)).map(it -> it.group().name()).toList();
  }

  /** Returns once every message due before that moment is acknowledged or has failed. */
  void stopProducers(long stopAtNanos, Duration patience) throws InterruptedException {
    senders.forEach(sender -> sender.stopAt(stopAtNanos));
    if (!awaitEnd(senderThreads, patience)) {
      senders.forEach(Sender::abort);
      awaitEnd(senderThreads, patience);
    }
  }

  /** Returns once each has ended its round. One that cannot has failed the check. */
  void stopRewinders(Duration patience) throws InterruptedException {
    rewinders.forEach(Rewinder::stop);
    if (!awaitEnd(rewinderThreads, patience)) {
      recorder.violations.add(Rewinder.CHECK, "a group could not finish a reset and a seek");
      rewinderThreads.forEach(Thread::interrupt);
    }
  }

  void catchUp() {
    members.forEach(Member::catchUp);
  }

  /** Returns once every member has made its last commit and left. */
  void stopMembers(Duration patience) throws InterruptedException {
    members.forEach(Member::stop);
    if (!awaitEnd(memberThreads, patience)) {
      members.forEach(Member::abort);
      awaitEnd(memberThreads, patience);
    }
  }

  /** Makes every client end, without waiting for any broker. */
  void abort() {
    members.forEach(Member::abort);
    senders.forEach(Sender::abort);
    rewinderThreads.forEach(Thread::interrupt);
  }

  private static boolean isSettled(RunningGroup running) {
    return running.members().stream().allMatch(Member::hasJoined)
        && running.group().isBalanced(running.members().stream().mapToInt(Member::ownedPartitions));
  }

  private static boolean awaitEnd(List<Thread> threads, Duration patience)
      throws InterruptedException {
    return new Countdown(() -> threads.stream().filter(Thread::isAlive).count(), patience).await();
  }
}
