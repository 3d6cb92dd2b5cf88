package dev.baton.sim.hardware;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Records;
import dev.baton.sim.world.Hardware;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Timeline;
import dev.baton.storage.host.StorageHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a node on its host: its threads, its connections to peers, and how warm it is. */
final class NodeProcess implements Hardware.Share {
  private static final Amounts COPYING = Amounts.of(Purpose.COPIES, 1);
  private static final int TRANSFER_HEADER_BYTES = 64;
  private static final double COMPILER_SLICE_MICROS = 10_000;

  // Linux's weights for the nice values that a node gives its threads, against the protocol loop's.
  private static final double CLIENT_WEIGHT = 0.33;
  private static final double BACKGROUND_WEIGHT = 0.11;

  private final DataCenter center;
  private final Machine machine;
  private final Host host;
  private final LoopThread protocolLoop;
  private final List<LoopThread> clientLoops;
  private final Intake intake;
  private final StorageThreads storage;
  private final Map<Integer, TcpStream> links = new HashMap<>();
  private final Map<Integer, List<TcpStream>> transfers = new HashMap<>();
  private @Nullable LoopThread running;
  private boolean alive = true;
  private double coldExtra = Costs.COLD_EXTRA;
  private double microsToCompile;
  private boolean compiling;

  NodeProcess(DataCenter center, Timeline timeline, Machine machine, int clientThreads) {
    this.center = center;
    this.machine = machine;
    host = center.hostOf(machine.id());
    protocolLoop = new LoopThread(timeline, this, new Meter(machine.toString(), "protocol loop"));
    clientLoops =
        IntStream.range(0, clientThreads)
            .mapToObj(
                _ -> new LoopThread(timeline, this, new Meter(machine.toString(), "client loop")))
            .toList();
    intake = new Intake(timeline);
    storage = new StorageThreads(timeline, this, machine.drive(), intake);
  }

  @Override
  public LoopThread protocolLoop() {
    return protocolLoop;
  }

  @Override
  public List<LoopThread> clientLoops() {
    return clientLoops;
  }

  @Override
  public StorageHost storage(StorageHost untimed) {
    return storage.replacing(untimed);
  }

  @Override
  public Broker metered(Broker broker) {
    return MeteredBroker.of(broker, this);
  }

  @Override
  public void send(Machine to, Envelope envelope, Runnable arrival) {
    var bytes = new Amounts();
    PeerTraffic.Parts parts =
        (purpose, size, micros, _) -> {
          bytes.add(purpose, (double) size);
          charge(purpose, micros);
        };
    new PeerTraffic(scale(), broker(), to.id(), parts).add(envelope);
    long size = (long) bytes.total();
    Runnable read =
        () -> center.processOf(to.id()).protocolLoop.onSocket(machine.id(), size, arrival);
    links.computeIfAbsent(to.id(), _ -> linkTo(to)).send(size, bytes, read);
  }

  @Override
  public void afterReading(int peer, Runnable action) {
    protocolLoop.onSocket(peer, 0, action);
  }

  @Override
  public void transfer(Machine to, int bytes, Runnable arrival) {
    List<TcpStream> own = transfers.computeIfAbsent(to.id(), _ -> new ArrayList<>());
    TcpStream stream = own.stream().filter(TcpStream::isIdle).findFirst().orElse(null);
    if (stream == null) {
      stream = center.streamBetween(machine, to);
      own.add(stream);
    }
    // Reads are made smaller, and not fewer.
    long size = (long) bytes * scale().traffic();
    stream.send(
        size + TRANSFER_HEADER_BYTES,
        COPYING,
        () -> {
          center.processOf(to.id()).takeTransfer(size);
          arrival.run();
        });
  }

  @Override
  public void release() {
    alive = false;
    links.values().forEach(TcpStream::close);
    transfers.values().forEach(streams -> streams.forEach(TcpStream::close));
  }

  Scale scale() {
    return center.scale();
  }

  boolean isAlive() {
    return alive;
  }

  List<Meter> meters() {
    return Stream.concat(Stream.of(protocolLoop), clientLoops.stream())
        .map(it -> it.meter)
        .toList();
  }

  void warmUp() {
    coldExtra = 0;
  }

  void run(LoopThread thread, Runnable task) {
    running = thread;
    task.run();
    running = null;
  }

  void onReceived(Envelope envelope) {
    PeerTraffic.Parts parts =
        (purpose, bytes, micros, stored) -> {
          charge(purpose, micros);
          if (stored) {
            intake.add(purpose, bytes);
          }
        };
    new PeerTraffic(scale(), broker(), machine.id(), parts).add(envelope);
  }

  /** What it returns is to be run once the write is answered. */
  Runnable takeWrite(PartitionId partition, Records batch) {
    intake.add(Purpose.LIVE, (long) batch.getSerializedSize() * scale().traffic());
    return center.writeListener().taken(partition, batch);
  }

  /** Charges the running loop for work that stands for as much again as traffic is thinned. */
  void chargeTraffic(Purpose purpose, double micros) {
    charge(purpose, micros * scale().traffic());
  }

  void compute(LoopThread thread, Amounts micros, Runnable done) {
    host.cores.use(micros.total(), thread == protocolLoop ? 1 : CLIENT_WEIGHT, micros, done);
  }

  void write(long bytes, boolean isJournal, Amounts purposes, Runnable done) {
    if (center.isLimited()) {
      center.countWrite(bytes);
      host.cores.use(
          Costs.WRITE.of(bytes),
          isJournal ? 1 : BACKGROUND_WEIGHT,
          purposes,
          () ->
              host.disk.use(
                  (double) bytes, isJournal ? center.journalWeight() : 1, purposes, done));
    } else {
      done.run();
    }
  }

  private void takeTransfer(long bytes) {
    intake.add(Purpose.COPIES, bytes);
    protocolLoop.execute(() -> charge(Purpose.COPIES, Costs.HISTORY.of(bytes)));
  }

  private void charge(Purpose purpose, double micros) {
    if (running == null || !center.isLimited()) {
      return;
    }
    // Heartbeats compile none of the code that traffic runs.
    double extraMicros = purpose == Purpose.CONTROL ? 0 : micros * coldExtra;
    running.charge(purpose, micros + extraMicros);
    if (extraMicros > 0) {
      coldExtra *= StrictMath.exp(-micros / Costs.WARM_UP_MICROS);
      microsToCompile += extraMicros * Costs.COMPILING_PER_EXTRA;
      compileIfDue();
    }
  }

  private void compileIfDue() {
    if (alive && !compiling && microsToCompile >= COMPILER_SLICE_MICROS) {
      compiling = true;
      microsToCompile -= COMPILER_SLICE_MICROS;
      host.cores.use(
          COMPILER_SLICE_MICROS,
          BACKGROUND_WEIGHT,
          Amounts.of(Purpose.COMPILING, COMPILER_SLICE_MICROS),
          () -> {
            compiling = false;
            compileIfDue();
          });
    }
  }

  private TcpStream linkTo(Machine to) {
    TcpStream stream = center.streamBetween(machine, to);
    stream.onPart(
        () -> {
          Incarnation receiver = to.process();
          if (receiver != null) {
            receiver.stillReceiving(incarnation().member());
          }
        });
    return stream;
  }

  private Broker broker() {
    return incarnation().broker();
  }

  private Incarnation incarnation() {
    return requireNonNull(machine.process());
  }
}
