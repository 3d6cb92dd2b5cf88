package dev.baton.control.placement;

import static java.util.Objects.requireNonNull;

import dev.baton.control.placement.DiskReports.Disk;
import dev.baton.control.placement.DiskReports.Size;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What each disk of one cluster will hold once every copy that the routes call for has been made.
 *
 * <p>A node reports its free space and its stored records together. So what else is on its disk is
 * known, and adding the full size of each partition that names it gives the outcome, however far
 * its copies have come. Bytes that are still to come count as if they did not compress.
 */
final class DiskLedger {
  /** A filling disk gives seats to one that would still be emptier by this share of a disk. */
  private static final double RELIEF_GAP = 0.05;

  /** Balancing may leave a filling disk this much fuller than the giver was. It is below that. */
  private static final double BALANCING_GAP = 0.02;

  /** Bytes are uneven if two disks' shares differ by this part of the larger. */
  private static final double TOLERANCE = 0.06;

  private static final class Account {
    final @Nullable Disk disk;

    /** The mean size of the cluster's disks over this one's. */
    final double scale;

    /** Of the partitions that are to stay here, or to come. */
    long bytes;

    long growthBytes;

    /** Of those that it keeps only until others have copied them. */
    long leavingBytes;

    Account(@Nullable Disk disk, double meanDiskBytes) {
      this.disk = disk;
      this.scale = disk == null ? 1 : meanDiskBytes / disk.space().totalBytes();
    }
  }

  private final String cluster;
  private final DiskReports reports;
  private final Int2ObjectHashMap<Account> accounts = new Int2ObjectHashMap<>();
  private final double meanDiskBytes;
  private final List<Disk> disks;

  /** The space that a byte is taken to need, of those that are still to come. */
  private double compression = 1;

  DiskLedger(String cluster, List<NodeInfo> nodes, DiskReports reports) {
    this.cluster = cluster;
    this.reports = reports;
    disks = nodes.stream().flatMap(node -> Stream.ofNullable(reports.disk(node.getId()))).toList();
    meanDiskBytes =
        disks.stream().mapToDouble(it -> it.space().totalBytes()).average().orElse(Long.MAX_VALUE);
  }

  /**
   * Takes copies to compress as the cluster's records have. That suits a forecast: a controller
   * does not rely on it, and places more as the room appears.
   */
  void expectCompression() {
    compression = compression(disks);
  }

  /** Less than this is not worth a copy, and does not outweigh an even number of seats. */
  static long negligibleBytes(long diskBytes) {
    return Math.min(diskBytes / 100, 1L << 30);
  }

  long negligibleBytes() {
    return negligibleBytes((long) meanDiskBytes);
  }

  /** Enters a partition on each node that its route names, or with -1 takes it out again. */
  void count(Route route, int times) {
    Size size = reports.size(Routes.partition(route));
    if (size.bytes() == 0 || route.getDeleted()) {
      return;
    }
    // A stand-in copies no history.
    boolean isLent = Routes.isLent(route);
    List<Integer> members = isLent ? route.getLoan().getOwnersList() : Routes.nodes(route.getLeg());
    var staying =
        new LinkedHashSet<>(
            Routes.isPlannedOn(route, cluster) && !isLent
                ? route.getPlanned().getNodesList()
                : members);
    staying.addAll(route.getStandbys().getNodesList());
    count(staying, size, times);
    var leaving = new LinkedHashSet<>(members);
    leaving.addAll(isLent ? List.of() : Routes.formerNodes(route));
    leaving.removeAll(staying);
    leaving.forEach(node -> account(node).leavingBytes += times * size.bytes());
  }

  void count(Collection<Integer> nodes, Size size, int times) {
    for (int node : nodes) {
      Account account = account(node);
      account.bytes += times * size.bytes();
      account.growthBytes += times * size.growthBytes();
    }
  }

  long bytes(int node) {
    return account(node).bytes;
  }

  /** The node's bytes and so many more, as they would be on an equally full disk of mean size. */
  double share(int node, double moreBytes) {
    Account account = account(node);
    return account.scale * (account.bytes + moreBytes);
  }

  /** Whether the copy could finish, and the writes to come would then find room too. */
  boolean fits(int node, Size size) {
    Account account = account(node);
    if (account.disk == null) {
      return true;
    }
    DiskSpace after = after(account, account.leavingBytes + size.bytes());
    double growth =
        account.growthBytes * compression(List.of(account.disk)) + size.growthBytes() * compression;
    return !after.isLow() && after.freeBytes() - after.reserveBytes() >= growth;
  }

  /** Whether all that is entered for the node fits, as it must for a former member to return. */
  boolean holdsAll(int node) {
    Account account = account(node);
    return account.disk == null || !after(account, account.leavingBytes).isLow();
  }

  /** Whether the node could not copy all that is to stay on it. */
  boolean isOvercommitted(int node, boolean isLowNow) {
    Account account = account(node);
    return account.disk != null && after(account, 0).isLow(isLowNow);
  }

  /** Whether the giver's disk is filling up, and would still be the fuller one without a seat. */
  boolean relieves(int giver, int taker, long bytes) {
    return bytes > 0
        && isFilling(giver, 0)
        && fill(taker, bytes) + RELIEF_GAP <= fill(giver, -bytes);
  }

  /** Whether a seat would leave the taker's disk filling up, and fuller than the giver's. */
  boolean crowds(int giver, int taker, long bytes) {
    return isFilling(taker, bytes) && fill(taker, bytes) > fill(giver, 0) + BALANCING_GAP;
  }

  boolean isUneven(int giver, int taker) {
    double heavy = share(giver, 0);
    return heavy - share(taker, 0) > TOLERANCE * heavy
        && (heavy - share(taker, 0)) / account(giver).scale > negligibleBytes(giver);
  }

  /** The part of the disk that will be in use, also by other programs, with so many more bytes. */
  double fill(int node, long moreBytes) {
    Account account = account(node);
    if (account.disk == null) {
      return 0;
    }
    DiskSpace after = after(account, moreBytes);
    return 1 - (double) after.freeBytes() / after.totalBytes();
  }

  private long negligibleBytes(int node) {
    Disk disk = account(node).disk;
    return disk == null ? Long.MAX_VALUE : negligibleBytes(disk.space().totalBytes());
  }

  boolean isFilling(int node, long moreBytes) {
    Account account = account(node);
    return account.disk != null && after(account, moreBytes).isFilling();
  }

  /** The most that a stored byte can be taking, as other files count too. */
  private static double compression(List<Disk> some) {
    double used = 0;
    double stored = 0;
    for (Disk disk : some) {
      used += (double) (disk.space().totalBytes() - disk.space().freeBytes());
      stored += (double) disk.storedBytes();
    }
    return used < stored ? used / stored : 1;
  }

  private DiskSpace after(Account account, long moreBytes) {
    Disk disk = requireNonNull(account.disk);
    double toCome = compression * (account.bytes + moreBytes - disk.storedBytes());
    return new DiskSpace((long) (disk.space().freeBytes() - toCome), disk.space().totalBytes());
  }

  private Account account(int node) {
    Account account = accounts.get(node);
    if (account == null) {
      account = new Account(reports.disk(node), meanDiskBytes);
      accounts.put(node, account);
    }
    return account;
  }
}
