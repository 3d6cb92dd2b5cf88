package dev.baton.core.compaction;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.history.HistoryPeers;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.OfferReport;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.state.Slots;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member's or standby's part in passes, the leader's included. For each offer it copies the new
 * chunks, flushes them, checks their digests, and reports. It then frees what the swap replaced.
 */
public final class Offers {
  private final Resources resources;
  private final Host host;
  private final HistoryPeers peers;
  private final Compactions led;
  private final Sweeper sweeper;
  private final Map<PartitionId, Part> parts = new HashMap<>();

  public Offers(Resources resources, HistoryPeers peers, Compactions led) {
    this.resources = resources;
    this.host = resources.host;
    this.peers = peers;
    this.led = led;
    this.sweeper = new Sweeper(host);
  }

  /** Takes the next step, if any. Calling it too often does no harm. */
  public void reconsider(Replica replica) {
    if (!replica.id().isData()
        || replica.isDropped()
        || !replica.state().data().cleaned().exists()) {
      return;
    }
    sweeper.sweep(replica);
    Part part = parts.get(replica.id());
    if (part != null && !part.isCurrent()) {
      leave(replica.id());
    }
    CleaningPass pass = passOf(replica);
    if (pass != null && Holders.of(replica.route()).anyMatch(node -> node == host.node())) {
      parts.computeIfAbsent(replica.id(), _ -> new Part(replica, pass)).advance(pass);
    }
  }

  public void onDropped(PartitionId partition) {
    sweeper.forget(partition);
    leave(partition);
  }

  private void leave(PartitionId partition) {
    Part part = parts.remove(partition);
    if (part != null && part.checker != null) {
      part.checker.close();
    }
  }

  /** A recovered state may show a pass until its leader's Open. */
  private static @Nullable CleaningPass passOf(Replica replica) {
    return replica.isDropped() || !replica.route().getOpen()
        ? null
        : replica.state().data().cleaned().pass();
  }

  /** One pass, as this node takes part in it. */
  private final class Part {
    private final Replica replica;
    private final PartitionId key;
    private final long index;
    private final @Nullable Checker checker;

    /** That of the latest offer. */
    private long firstSlot;

    private boolean holdsOffer;
    private @Nullable String failure;
    private boolean lacksRoom;

    Part(Replica replica, CleaningPass pass) {
      this.replica = replica;
      this.key = replica.id().cleaned();
      this.index = pass.getIndex();
      this.checker =
          pass.getClean().getChecker() == host.node()
              ? new Checker(resources, replica, pass.getClean(), this::fail)
              : null;
    }

    boolean isCurrent() {
      CleaningPass pass = passOf(replica);
      return pass != null && pass.getIndex() == index;
    }

    void advance(CleaningPass pass) {
      if (!pass.hasOffer()) {
        return;
      }
      if (pass.getFirstSlot() != firstSlot) {
        firstSlot = pass.getFirstSlot();
        holdsOffer = false;
        if (sweeper.isLeftBehind(replica)) {
          failForRoom();
        } else {
          copy(pass);
        }
      }
      // Again, as the link may have been reset.
      report();
    }

    /** The new chunks, by address. */
    private static List<Chunk> written(CleaningPass pass) {
      return pass.getOffer().getChunksList().stream()
          .filter(chunk -> chunk.getAddress() >= Slots.start(pass.getFirstSlot()))
          .map(Slots::asStored)
          .toList();
    }

    private void copy(CleaningPass pass) {
      for (Chunk chunk : written(pass)) {
        long from = host.store().firstMissing(key, chunk.getFirstOffset());
        if (from < chunk.getEndOffset()) {
          int bytes = (int) Math.min(chunk.getBytes(), Resources.READ_BYTES);
          resources.copies.add(
              bytes,
              spent ->
                  peers.fetchPacked(
                      replica,
                      key,
                      from,
                      bytes,
                      0,
                      batches -> {
                        long got = batches.payloadBytes();
                        whileOffered(pass, () -> store(pass, batches, from, chunk.getEndOffset()))
                            .run();
                        spent.accept(got);
                      }));
          return;
        }
      }
      host.store()
          .flush(List.of(key), whileOffered(pass, () -> verify(pass, written(pass).iterator())));
    }

    private void store(CleaningPass pass, PackedBatches batches, long from, long to) {
      if (batches.isEmpty()) {
        fail("node " + host.node() + " could not copy the cleaned records");
      } else if (resources.takeRoom(batches.payloadBytes()) != null) {
        failForRoom();
      } else {
        host.store().addCopied(key, batches, from, to);
        host.store().whenRoom(whileOffered(pass, () -> copy(pass)));
      }
    }

    private void verify(CleaningPass pass, Iterator<Chunk> chunks) {
      if (!chunks.hasNext()) {
        Runnable passed = () -> host.journal().whenDurable(whileOffered(pass, this::succeed));
        if (checker == null) {
          passed.run();
        } else {
          checker.check(pass, passed);
        }
        return;
      }
      Chunk chunk = chunks.next();
      Runnable next = () -> verify(pass, chunks);
      Runnable wrong =
          () -> fail("node " + host.node() + " has a wrong digest for the cleaned records");
      resources.reads.add(
          chunk.getBytes(),
          spent ->
              host.store()
                  .digest(
                      key,
                      chunk.getFirstOffset(),
                      chunk.getEndOffset(),
                      digest -> {
                        spent.accept(chunk.getBytes());
                        whileOffered(pass, digest == chunk.getDigest() ? next : wrong).run();
                      }));
    }

    private Runnable whileOffered(CleaningPass pass, Runnable step) {
      return () -> {
        CleaningPass now = passOf(replica);
        if (now != null && now.getFirstSlot() == pass.getFirstSlot()) {
          step.run();
        }
      };
    }

    private void succeed() {
      holdsOffer = true;
      report();
    }

    private void failForRoom() {
      lacksRoom = true;
      fail(resources.noRoom());
    }

    /** It stands for the rest of the pass. */
    private void fail(String cause) {
      failure = cause;
      if (checker != null) {
        checker.close();
      }
      report();
    }

    private void report() {
      OfferReport.Builder report = OfferReport.newBuilder().setFirstSlot(firstSlot);
      Member leader = host.directory().incarnation(replica.route().getLeader());
      if (failure != null) {
        report.setFailure(failure).setKeepsInputs(lacksRoom && sweeper.keepsInputs(replica));
      } else if (!holdsOffer) {
        return;
      }
      if (host.self().equals(leader)) {
        led.onReport(host.self(), replica.id(), report.build());
      } else if (leader != null) {
        replica.send(leader, PeerMessage.newBuilder().setOfferReport(report));
      }
    }
  }
}
