package dev.baton.sim.hardware;

import dev.baton.sim.world.Timeline;
import java.util.List;
import java.util.Set;

/** One computer, for one or more nodes or for clients. */
public final class Host {
  /** A resource that a host can lose a part of. */
  public enum Resource {
    CPU,
    DISK,
    PACKETS
  }

  /** Round trips on a full virtual machine took 110 to 200 ms. */
  private static final long CARD_BUFFER_MICROS = 100_000;

  /** Of a card that carries so many bytes for each packet of its limit. */
  private static final double CARD_BYTES_PER_PACKET = 10_000;

  final TimeShared cores;
  final TimeShared disk;
  final Bottleneck out;
  final Bottleneck in;
  private final Specs specs;

  Host(Timeline timeline, String name, Specs specs, TimeShared cores, TimeShared disk) {
    this.specs = specs;
    this.disk = disk;
    this.cores = cores;
    out = new Bottleneck(timeline, new Meter(name, "network out"), CARD_BUFFER_MICROS);
    in = new Bottleneck(timeline, new Meter(name, "network in"), CARD_BUFFER_MICROS);
  }

  /** Leaves it this share of these resources, and all of the others. */
  public void ration(Set<Resource> resources, double share) {
    cores.setCapacity(specs.cores() * (resources.contains(Resource.CPU) ? share : 1));
    disk.setCapacity(specs.diskMegabytes() * (resources.contains(Resource.DISK) ? share : 1));
    double packets = specs.packets() * (resources.contains(Resource.PACKETS) ? share : 1);
    out.limit(packets, packets * CARD_BYTES_PER_PACKET);
    in.limit(packets, packets * CARD_BYTES_PER_PACKET);
  }

  List<Meter> meters() {
    return List.of(cores.meter, disk.meter, out.meter, in.meter);
  }
}
