package dev.baton.core.compaction;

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
    this.sweeper = new Sweeper(resources, peers);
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
    private final long index;
    private final @Nullable Checker checker;

    /** That of the latest offer. */
    private long firstSlot;

    private boolean holdsOffer;
    private @Nullable String failure;
    private boolean lacksRoom;

    Part(Replica replica, CleaningPass pass) {
      this.replica = replica;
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
      new ChunkCopy(
              resources,
              peers,
              replica,
              written(pass),
              () -> isOffered(pass),
              bytes -> resources.takeRoom(bytes) == null,
              outcome -> onCopied(pass, outcome))
          .start();
    }

    private void onCopied(CleaningPass pass, ChunkCopy.Outcome outcome) {
      switch (outcome) {
        case HELD -> check(pass);
        case NO_HOLDER -> fail("node " + host.node() + " could not copy the cleaned records");
        case NO_ROOM -> failForRoom();
        case WRONG_DIGEST ->
            fail("node " + host.node() + " has a wrong digest for the cleaned records");
        case UNWANTED -> {}
      }
    }

    private void check(CleaningPass pass) {
      Runnable passed = () -> host.journal().whenDurable(() -> succeed(pass));
      if (checker == null) {
        passed.run();
      } else {
        checker.check(pass, passed);
      }
    }

    private boolean isOffered(CleaningPass pass) {
      CleaningPass now = passOf(replica);
      return now != null && now.getFirstSlot() == pass.getFirstSlot();
    }

    private void succeed(CleaningPass pass) {
      if (isOffered(pass)) {
        holdsOffer = true;
        report();
      }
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
