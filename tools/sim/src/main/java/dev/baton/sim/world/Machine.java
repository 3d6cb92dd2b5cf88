package dev.baton.sim.world;

import static java.util.Objects.requireNonNull;

import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One node's host: a disk, a wall clock, and at most one process. Any verb is safe at any time. */
public final class Machine {
  /** Ids are random, as in production, but short enough to read in a trace. */
  private static final int MAX_INCARNATION = 99_999;

  private final Realm realm;
  private final Dice dice;
  private final List<String> seeds;
  private final List<String> link;
  private final Drive drive;
  private final SimulatedCleaner cleaner = new SimulatedCleaner();
  private final Set<Integer> incarnations = new HashSet<>();
  private NodeInfo info;
  private int boots;
  private String lastRefusal = "";
  private @Nullable Incarnation process;
  private long clockSkewMs;
  private int starvations;
  private boolean destroyed;

  Machine(Realm realm, Dice dice, NodeInfo info, List<String> seeds, List<String> link) {
    this.realm = realm;
    this.dice = dice;
    this.info = info;
    this.seeds = seeds;
    this.link = link;
    drive = new Drive(realm, dice.fork(), info.getId());
  }

  public int id() {
    return info.getId();
  }

  public String cluster() {
    return info.getCluster();
  }

  public SimulatedCleaner cleaner() {
    return cleaner;
  }

  public Drive drive() {
    return drive;
  }

  public @Nullable Incarnation process() {
    return process;
  }

  /**
   * Starts a process, unless one runs. As an operator would, it wipes a disk that is beyond use.
   */
  public void start() {
    if (process != null || destroyed) {
      return;
    }
    int incarnation = dice.between(1, MAX_INCARNATION);
    while (!incarnations.add(incarnation)) {
      incarnation = dice.between(1, MAX_INCARNATION);
    }
    realm.trace().headline("start " + this + " as incarnation " + incarnation);
    try {
      process = Incarnation.recover(realm, this, dice.fork(), incarnation);
    } catch (IOException e) {
      if (drive.isFull()) {
        realm.trace().count("disk: too full to start");
        return;
      }
      if (!drive.isCorrupt()) {
        throw new Violation("NoException", this + " cannot start on a sound disk: " + e, e);
      }
      realm.trace().count("disk: unusable after a flipped bit");
      drive.wipe();
      start();
      return;
    } catch (RuntimeException e) {
      throw new Violation("NoException", this + " threw " + e + " in recovery", e);
    }
    process.start();
  }

  /** The next process claims to be of this build. Its code is the same. */
  public void install(String build, int maxFeatureLevel) {
    info = info.toBuilder().setBuild(build).setMaxFeatureLevel(maxFeatureLevel).build();
  }

  /** The next process says that it is in this zone. */
  public void moveToZone(String zone) {
    info = info.toBuilder().setZone(zone).build();
  }

  /** The next process says that it is on this host. */
  public void moveToHost(String host) {
    info = info.toBuilder().setHost(host).build();
  }

  /** The next process says that its admin port is here, as one on another machine would. */
  public void moveAdminTo(String address) {
    info = info.toBuilder().setAdminAddress(address).build();
  }

  public void movePeerPortTo(String address) {
    info = info.toBuilder().setPeerAddress(address).build();
  }

  long bootId() {
    return (long) id() << Integer.SIZE | boots;
  }

  boolean listensAt(String address) {
    return info.getPeerAddress().equals(address);
  }

  /** Why an installed build last refused to run, if it has. */
  public String lastRefusal() {
    return lastRefusal;
  }

  /** SIGKILL. Peers see their connections close, and unsynced writes stay, still at risk. */
  public void kill() {
    if (process != null) {
      realm.trace().headline("kill " + this);
      Member dead = process.member();
      halt();
      realm.allBut(List.of(this)).forEach(peer -> realm.wires().reset(this, dead, peer));
    }
  }

  /** Peers hear nothing, and unsynced writes are dropped or torn. */
  public void powerOff() {
    realm.trace().headline("power off " + this);
    boots++;
    halt();
    drive.losePower();
  }

  public void pause() {
    if (process != null) {
      realm.trace().headline("pause " + this);
      process.loop().pause();
    }
  }

  public void resume() {
    if (process != null && process.loop().isPaused()) {
      realm.trace().headline("resume " + this);
      process.loop().resume();
    }
  }

  /** Lets this process and later ones run for only a part of each period, until {@link #feed}. */
  public void starve(int runMs, int periodMs) {
    realm.trace().headline("let " + this + " run for " + runMs + " ms in every " + periodMs);
    starve(++starvations, runMs, periodMs);
  }

  /** Keeps this process's loop at work for that long, and then calls back. */
  public void work(long ms, Runnable done) {
    requireNonNull(process()).loop().work(ms, done);
  }

  /** Makes this process's work take time, until {@link #feed}. */
  public void limitCpu(Cpu cpu) {
    realm.trace().headline("give " + this + " " + cpu);
    if (process != null) {
      process.loop().setCpu(cpu);
    }
  }

  public void feed() {
    if (process != null) {
      process.loop().setCpu(Cpu.BOUNDLESS);
    }
    starvations++;
    setDescheduled(false);
  }

  /** Leaves the machine off, with an empty disk. */
  public void wipe() {
    powerOff();
    drive.wipe();
  }

  /** Leaves the machine off, with an old disk. */
  public void restore(MemoryDisk backup) {
    powerOff();
    drive.restore(backup);
  }

  public void skewWallClock(long skewMs) {
    realm.trace().headline("set the wall clock of " + this + " off by " + skewMs + " ms");
    clockSkewMs = skewMs;
    realm.witnesses().forEach(witness -> witness.clockSet(id(), skewMs));
  }

  @Override
  public String toString() {
    return "n" + id();
  }

  NodeInfo info() {
    return info;
  }

  Hardware.@Nullable Share share() {
    return process == null ? null : process.loop().share();
  }

  List<String> seeds() {
    return seeds;
  }

  List<String> link() {
    return link;
  }

  public long wallClockMs() {
    return realm.wallClockMs() + clockSkewMs;
  }

  void receive(Envelope envelope) {
    if (process != null) {
      process.receive(envelope);
    }
  }

  void connectionLost(Member peer) {
    if (process != null) {
      process.connectionLost(peer);
    }
  }

  /** Storage has given up, so the process ends, as it does in production. */
  void storageFailed(Throwable cause) {
    if (!drive.isFailing() && !drive.isCorrupt()) {
      throw new Violation("NoException", this + " failed on a sound disk: " + cause, cause);
    }
    realm.trace().count("disk: failure stopped the node");
    if (!drive.isFailing()) {
      wipe();
      realm.timeline().afterMs(1, this::start);
    } else if (dice.nextBoolean()) {
      powerOff();
    } else {
      kill();
    }
  }

  void giveUp(String reason) {
    lastRefusal = reason;
    kill();
  }

  void destroy() {
    wipe();
    destroyed = true;
  }

  private void starve(int starvation, int runMs, int periodMs) {
    if (starvation == starvations) {
      setDescheduled(true);
      realm.timeline().afterMs(periodMs - runMs, () -> setDescheduled(false));
      realm.timeline().afterMs(periodMs, () -> starve(starvation, runMs, periodMs));
    }
  }

  private void setDescheduled(boolean descheduled) {
    if (process != null) {
      process.loop().setDescheduled(descheduled);
    }
  }

  private void halt() {
    if (process != null) {
      process.loop().stop();
      process = null;
    }
  }
}
