package dev.baton.sim.world;

import dev.baton.control.node.Node;
import dev.baton.core.api.Audit;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.MetricsSource;
import dev.baton.core.api.Operator;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.codec.EncodedEntry;
import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.PackedBatches;
import dev.baton.core.flow.Intake;
import dev.baton.core.history.Scrubber;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState.Stage;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.TransferRequest;
import dev.baton.core.state.History;
import dev.baton.groups.Coordinators;
import dev.baton.groups.GroupApi;
import dev.baton.kafka.cleaner.CleanerWorker;
import dev.baton.storage.DamagedJournalException;
import dev.baton.storage.Folders;
import dev.baton.storage.NodeStorage;
import dev.baton.storage.StoreFormat;
import dev.baton.storage.host.StorageHost;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One run of a node: the production core, storage and coordinators, wired to the simulation. */
public final class Incarnation {
  private static final long ANSWER_LIMIT_MS = 1_000;

  private final Realm realm;
  private final Machine machine;
  private final Loop loop;
  private final Member member;
  private final RecordStore store;
  private final Node node;
  private Stage stage = Stage.STARTING;
  private boolean diskSpaceIsFaked;
  private @Nullable GroupApi groups;
  private @Nullable KafkaPort port;

  private Incarnation(
      Realm realm, Machine machine, Loop loop, Dice dice, NodeStorage storage, long id) {
    this.realm = realm;
    this.machine = machine;
    this.loop = loop;
    member =
        Member.newBuilder()
            .setNode(machine.id())
            .setDisk(storage.diskId())
            .setIncarnation(id)
            .build();
    int checkpointBytes = realm.layout().checkpointBytes();
    store = new TappedStore(storage.store(), realm, machine.drive(), member);
    // Dice of their own, so that these draws shift no others.
    var threads =
        new SimulatedThreads(realm, new Dice(id), new SharedWrites(() -> partsWith(storage)));
    var transfers = new SimulatedTransfers(realm, machine, loop);
    node =
        new Node(
            new Node.Config(
                member,
                machine.info(),
                machine.seeds(),
                machine.link(),
                checkpointBytes,
                Scrubber.DEFAULT_PERIOD_HOURS,
                realm.layout().relaySettings(id),
                realm.layout().replicasPerTurn(id),
                realm.producerLimits(),
                realm.heapBytes()),
            new Node.Ports(
                loop,
                threads,
                dice.fork(),
                loop.share() == null ? this::send : transfers.withBusyNotices(this::send),
                transfers,
                new TappedJournal(storage.journal(), realm, machine.id()),
                store,
                storage.folder(),
                new Coordinators(),
                new Reporter(),
                newCleaner()));
    node.intake().shrinkWindows(realm.creditDivisor());
  }

  private Cleaner newCleaner() {
    Drive drive = machine.drive();
    Executor worker = task -> drive.workInBackground(() -> loop.run(task));
    return realm.speaksKafka()
        ? new CleanerWorker(worker, loop::soon)
        : machine.cleaner().on(drive, loop);
  }

  /** Opens the machine's disk and replays its journal, in the same steps as the server. */
  static Incarnation recover(Realm realm, Machine machine, Dice dice, long id) throws IOException {
    var loop =
        new Loop(
            machine.id(), realm.timeline(), dice.fork(), machine::wallClockMs, machine.bootId());
    Hardware hardware = realm.hardware();
    if (hardware != null) {
      loop.runOn(hardware, machine);
    }
    Hardware.Share share = loop.share();
    Drive drive = machine.drive();
    Executor diskWork = task -> drive.work(() -> loop.run(task));
    var host =
        new StorageHost(
            loop::soon,
            diskWork,
            task -> drive.workInBackground(() -> loop.run(task)),
            task -> drive.read(() -> loop.run(task)),
            loop::after,
            _ -> {},
            dice.fork(),
            machine::storageFailed);
    var format = StoreFormat.valueOf(machine.info().getStore().toUpperCase(Locale.ROOT));
    try {
      NodeStorage storage =
          NodeStorage.open(
              Folders.inOne(drive.mount()),
              machine.id(),
              machine.cluster(),
              format,
              realm.layout().storage(),
              share == null ? host : share.storage(host));
      var process = new Incarnation(realm, machine, loop, dice, storage, id);
      try {
        process.replay(storage);
      } catch (DamagedJournalException e) {
        if (!drive.isCorrupt()) {
          throw e;
        }
        realm.trace().count("disk: damaged journal set aside");
        storage.resetJournal();
        process = new Incarnation(realm, machine, loop, dice, storage, id);
        process.replay(storage);
      }
      storage.watchSpace(process::measuredDisk);
      return process;
    } catch (IOException e) {
      loop.stop();
      throw e;
    }
  }

  private void replay(NodeStorage storage) throws IOException {
    var journal = new ArrayList<JournalRecord>();
    storage.replay(
        record -> {
          journal.add(record);
          node.recover(record);
        });
    realm.witnesses().forEach(witness -> witness.reopened(id(), storage.store(), journal));
  }

  public int id() {
    return machine.id();
  }

  public Machine machine() {
    return machine;
  }

  public Member member() {
    return member;
  }

  public boolean isAlive() {
    return !loop.isStopped();
  }

  public boolean isServing() {
    return stage == Stage.SERVING && (port != null || !realm.speaksKafka());
  }

  /** Runs an action on the protocol loop: now, when a pause ends, or never if the process died. */
  public void run(Runnable action) {
    loop.run(action);
  }

  /** The same for a client's request, which on a full loop waits behind its peers' messages. */
  public void admit(Runnable request) {
    loop.admit(request);
  }

  /** Wires carry whole envelopes, so it is for a story to say that part of one has come. */
  public void stillReceiving(Member peer) {
    loop.run(() -> node.stillReceiving(peer));
  }

  /** Passes each later task of the loop to the wrapper, which must run it at once. */
  public void wrapTasks(Executor wrapper) {
    loop.wrapTasks(wrapper);
  }

  public Scheduler scheduler() {
    return loop;
  }

  public RecordStore store() {
    return store;
  }

  public Broker broker() {
    return node.broker();
  }

  public void reportDiskSpace(long freeBytes, long totalBytes) {
    diskSpaceIsFaked = true;
    realm.witnesses().forEach(Witness::diskLimited);
    run(() -> node.setDiskSpace(new DiskSpace(freeBytes, totalBytes)));
  }

  public Optional<String> whyNotCaughtUp() {
    return node.whyNotCaughtUp();
  }

  public Optional<String> whyBelowOldestLevel() {
    return node.whyBelowOldestLevel();
  }

  public MetricsSource metricsSource() {
    return node.metricsSource();
  }

  public Intake intake() {
    return node.intake();
  }

  public Operator operator() {
    return node.operator();
  }

  /** Asks the node directly, with no client in between. */
  public RealmStatus status() {
    return await(operator()::status);
  }

  public List<PartitionStatus> partitions() {
    return this.<PartitionStatus.All>await(operator()::partitions).partitions();
  }

  public Audit audit() {
    return node.audit();
  }

  public Maintenance maintenance() {
    return node.maintenance();
  }

  public void leave(Runnable done) {
    node.leave(done);
  }

  /** By this process's monotonic clock. */
  public long nowMs() {
    return loop.nowMs();
  }

  public GroupApi groups() {
    if (groups == null) {
      groups = new GroupApi(broker());
    }
    return groups;
  }

  /** Dials the Kafka port of a process that serves. */
  public TcpConnection connect(InetAddress from, TcpConnection.Receiver client) {
    return Objects.requireNonNull(port).connect(from, client);
  }

  public TcpConnection connect(
      InetAddress from, TcpConnection.Path path, TcpConnection.Receiver client) {
    return Objects.requireNonNull(port).connect(from, path, client);
  }

  @Override
  public String toString() {
    return machine.toString();
  }

  Loop loop() {
    return loop;
  }

  void start() {
    loop.run(node::start);
  }

  void receive(Envelope envelope) {
    loop.run(
        () -> {
          realm.trace().envelope(id(), envelope, "");
          realm.witnesses().forEach(witness -> witness.received(id(), envelope));
          loop.charge(1);
          for (PeerMessage message : envelope.getMessagesList()) {
            loop.charge(1 + message.getAppend().getEntriesCount());
          }
          node.receive(EncodedEnvelope.of(envelope));
        });
  }

  void serve(TransferRequest request, PackedBatches answer, Runnable done) {
    loop.run(() -> node.serve(request, answer, done));
  }

  void connectionLost(Member peer) {
    loop.run(
        () -> {
          realm.trace().note(id(), null, () -> "lost its connection from n" + peer.getNode());
          node.connectionLost(peer);
        });
  }

  private void openPort() {
    if (port == null) {
      port =
          new KafkaPort(
              broker(), loop, realm.timeline(), new Dice(member.getIncarnation() * 1_000 + id()));
    }
  }

  private List<Object> partsWith(NodeStorage storage) {
    return List.of(node, storage.store());
  }

  private void measuredDisk(DiskSpace space) {
    if (!diskSpaceIsFaked) {
      node.setDiskSpace(space);
    }
  }

  private <T> T await(Consumer<Consumer<T>> question) {
    List<T> answer = new ArrayList<>();
    question.accept(answer::add);
    if (!realm.timeline().runUntil(() -> !answer.isEmpty(), ANSWER_LIMIT_MS)) {
      throw new Violation("Progress (status)", machine + " gave no answer");
    }
    return answer.getFirst();
  }

  /** The wires carry the generated form, so every run checks the two codecs against each other. */
  private void send(String address, EncodedEnvelope encoded) {
    Machine receiver = realm.at(address);
    if (receiver != null && isAlive()) {
      Envelope envelope = encoded.parse();
      realm.witnesses().forEach(witness -> witness.sent(envelope));
      realm.wires().send(machine, receiver, envelope);
    }
  }

  private final class Reporter implements Observer {
    private final Trace trace = realm.trace();

    @Override
    public void on(Event event, PartitionId partition) {
      trace.count(event.name());
      trace.note(id(), partition, event::name);
      realm.witnesses().forEach(witness -> witness.on(member, event, partition));
      if (event == Event.DELIVERED) {
        realm
            .witnesses()
            .forEach(
                it -> it.firing(member, partition, machine.wallClockMs(), realm.wallClockMs()));
      }
    }

    @Override
    public void log(String message) {
      trace.note(id(), null, () -> "log: " + message);
    }

    @Override
    public void leading(PartitionId partition, long leg, long term) {
      trace.note(id(), partition, () -> "leads leg " + leg + " term " + term);
      realm.witnesses().forEach(witness -> witness.leading(member, partition, leg, term));
    }

    @Override
    public void applied(PartitionId partition, long index, EncodedEntry encoded) {
      Entry entry = encoded.parse();
      trace.note(id(), partition, () -> "applied " + index + " " + Trace.text(entry));
      if (entry.getCatalogChange().hasRetire()) {
        realm.askedToRetire(entry.getCatalogChange().getRetire().getCluster());
      } else if (entry.getCatalogChange().hasAbandon()) {
        realm.askedToRetire(entry.getCatalogChange().getAbandon().getCluster());
      } else if (entry.hasRelease()) {
        reportRelease(partition);
      }
      realm.witnesses().forEach(witness -> witness.applied(member, partition, index, entry));
    }

    private void reportRelease(PartitionId partition) {
      var retained =
          Objects.requireNonNull(node.state(partition)).content().histories().stream()
              .collect(Collectors.toMap(History::key, History::chunks));
      realm.witnesses().forEach(witness -> witness.releasing(partition, retained));
    }

    @Override
    public void stageChanged(Stage next) {
      trace.note(id(), null, () -> "is " + next);
      stage = next;
      if (next == Stage.SERVING && realm.speaksKafka()) {
        loop.soon(Incarnation.this::openPort);
      }
      if (next == Stage.RETIRED && broker().node(id()) == null) {
        if (!realm.wasAskedToRetire(machine.cluster())) {
          throw new Violation("NoRefusalToServe", machine + " retired unasked");
        }
        realm.retired(machine.cluster());
      } else if (next == Stage.RETIRED) {
        realm.removed(id());
      }
    }

    @Override
    public void refused(String reason) {
      if (reason.contains("was decommissioned")) {
        realm.removed(id());
        return;
      }
      if (!machine.info().getBuild().isEmpty() && reason.contains("feature level")) {
        realm.timeline().afterMicros(0, () -> machine.giveUp(reason));
        return;
      }
      throw new Violation("NoRefusalToServe", machine + " gave up: " + reason);
    }
  }
}
