package dev.baton.sim.hardware;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scale;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Records;
import dev.baton.sim.world.Hardware;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.TcpConnection;
import dev.baton.sim.world.Timeline;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The hosts of a realm and its clients, and the link between its clusters. Until {@link #limit},
 * nothing costs anything, so that a run can be set up quickly.
 */
public final class DataCenter implements Hardware {
  /** Hears of each batch that a port passes to its protocol loop. */
  public interface WriteListener {
    /** What it returns is run when that loop answers. */
    Runnable taken(PartitionId partition, Records batch);
  }

  private static final int JUMBO_PACKET_BYTES = 60_000;
  private static final int LINK_PACKET_BYTES = 1_434;

  private final Timeline timeline;
  private final Specs specs;
  private final Map<Integer, Host> hosts = new LinkedHashMap<>();
  private final Map<Integer, NodeProcess> processes = new LinkedHashMap<>();
  private final List<Host> clientHosts = new ArrayList<>();
  private final Bottleneck toNew;
  private final Bottleneck toOld;
  private WriteListener writeListener = (_, _) -> () -> {};
  private int dialled;
  private boolean limited;
  private long writtenBytes;

  /** Before the realm's boot. */
  public DataCenter(Realm realm, Specs specs) {
    this.specs = specs;
    timeline = realm.timeline();
    TimeShared oneCpu = newCores("shared");
    TimeShared oneDisk = newDisk("shared");
    List<Integer> nodes = realm.layout().nodeIds();
    int sources = realm.layout().oldNodes();
    for (int i = 0; i < nodes.size(); i++) {
      String name = "n" + nodes.get(i);
      hosts.put(
          nodes.get(i),
          specs.sharedHosts() && i >= sources && i < 2 * sources
              ? hostOf(nodes.get(i - sources))
              : new Host(
                  timeline,
                  name,
                  specs,
                  specs.oneCpu() ? oneCpu : newCores(name),
                  specs.oneDisk() ? oneDisk : newDisk(name)));
    }
    for (int i = 0; i < specs.clientHosts(); i++) {
      clientHosts.add(
          new Host(timeline, "client" + i, specs, newCores("client" + i), newDisk("client")));
    }
    toNew = new Bottleneck(timeline, new Meter("link", "to new"), specs.linkRoundTripMicros());
    toOld = new Bottleneck(timeline, new Meter("link", "to old"), specs.linkRoundTripMicros());
    realm.runOn(this);
    realm.addWitness(
        new Witness() {
          @Override
          public void received(int node, Envelope envelope) {
            processOf(node).onReceived(envelope);
          }
        });
  }

  /** From now on work takes time. These nodes have long been running, and the others are cold. */
  public void limit(List<Machine> warm) {
    limited = true;
    hosts.values().forEach(host -> host.ration(Set.of(), 1));
    clientHosts.forEach(host -> host.ration(Set.of(), 1));
    toNew.limit(Double.POSITIVE_INFINITY, specs.linkMegabytes() * 1e6);
    toOld.limit(Double.POSITIVE_INFINITY, specs.linkMegabytes() * 1e6);
    warm.forEach(machine -> processOf(machine.id()).warmUp());
  }

  /** Undoes {@link #limit}, so that whatever still waits can end. */
  public void lift() {
    limited = false;
    for (Host host : allHosts()) {
      host.ration(Set.of(Host.Resource.values()), Double.POSITIVE_INFINITY);
    }
    toNew.limit(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    toOld.limit(Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
  }

  @Override
  public Scale scale() {
    return specs.scale();
  }

  @Override
  public Share startProcess(Machine machine) {
    var process = new NodeProcess(this, timeline, machine, specs.clientLoops());
    processes.put(machine.id(), process);
    return process;
  }

  public Host hostOf(int node) {
    return requireNonNull(hosts.get(node));
  }

  public void onWrites(WriteListener listener) {
    writeListener = listener;
  }

  /** The way of a new connection, from the next of the clients' hosts. */
  public TcpConnection.Path pathTo(Machine node) {
    Host client = clientHosts.get(dialled++ % clientHosts.size());
    TcpStream.Way there = way(client, Layout.OLD, hostOf(node.id()), node.cluster());
    TcpStream.Way back = way(hostOf(node.id()), node.cluster(), client, Layout.OLD);
    return new ClientPath(timeline, there, back, processOf(node.id()));
  }

  public List<Meter> meters() {
    var meters = new LinkedHashSet<Meter>();
    processes.values().forEach(process -> meters.addAll(process.meters()));
    allHosts().forEach(host -> meters.addAll(host.meters()));
    meters.addAll(List.of(toNew.meter, toOld.meter));
    return List.copyOf(meters);
  }

  /** Those that the node's writes can wait for. */
  public List<Meter> metersOf(Machine node) {
    var meters = new ArrayList<>(processOf(node.id()).meters());
    meters.addAll(hostOf(node.id()).meters());
    if (node.cluster().equals(Layout.NEW)) {
      meters.addAll(List.of(toNew.meter, toOld.meter));
    }
    return meters;
  }

  /** At full scale, by all nodes since {@link #limit}. */
  public long writtenBytes() {
    return writtenBytes;
  }

  public long droppedPackets() {
    long onHosts = allHosts().stream().mapToLong(it -> it.in.drops() + it.out.drops()).sum();
    return onHosts + toNew.drops() + toOld.drops();
  }

  boolean isLimited() {
    return limited;
  }

  double journalWeight() {
    return specs.journalWeight();
  }

  void countWrite(long bytes) {
    writtenBytes += bytes;
  }

  WriteListener writeListener() {
    return writeListener;
  }

  NodeProcess processOf(int node) {
    return requireNonNull(processes.get(node));
  }

  TcpStream streamBetween(Machine from, Machine to) {
    TcpStream.Way way = way(hostOf(from.id()), from.cluster(), hostOf(to.id()), to.cluster());
    return new TcpStream(timeline, way, 1);
  }

  private TcpStream.Way way(Host from, String fromCluster, Host to, String toCluster) {
    if (from == to) {
      return new TcpStream.Way(List.of(), List.of(), 1, JUMBO_PACKET_BYTES);
    }
    if (fromCluster.equals(toCluster) || Double.isInfinite(specs.linkMegabytes())) {
      return new TcpStream.Way(
          List.of(from.out, to.in),
          List.of(to.out, from.in),
          specs.roundTripMicros() / 2,
          JUMBO_PACKET_BYTES);
    }
    boolean outward = toCluster.equals(Layout.NEW);
    return new TcpStream.Way(
        List.of(from.out, outward ? toNew : toOld, to.in),
        List.of(to.out, outward ? toOld : toNew, from.in),
        specs.linkRoundTripMicros() / 2,
        LINK_PACKET_BYTES);
  }

  private Set<Host> allHosts() {
    var all = new LinkedHashSet<>(hosts.values());
    all.addAll(clientHosts);
    return all;
  }

  private TimeShared newCores(String owner) {
    return new TimeShared(timeline, new Meter(owner, "cores"), 1);
  }

  private TimeShared newDisk(String owner) {
    // It is finite, as infinity times no time is not a number.
    return new TimeShared(timeline, new Meter(owner, "disk"), 1e9);
  }
}
