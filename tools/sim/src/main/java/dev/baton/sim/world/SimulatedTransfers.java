package dev.baton.sim.world;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.peer.BusyNotices;
import dev.baton.core.port.AnswerPace;
import dev.baton.core.port.Network;
import dev.baton.core.port.Transfers;
import dev.baton.core.proto.HistoryReply;
import dev.baton.core.proto.HistoryRequest;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.TransferRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One process's transfers. They meet the faults of the wires, and a scenario's filter sees each
 * half as the message that the link would have carried. A paused holder never answers or fails.
 */
final class SimulatedTransfers implements Transfers {
  private static final PeerMessage REPLY =
      PeerMessage.newBuilder().setHistoryReply(HistoryReply.getDefaultInstance()).build();

  private final Realm realm;
  private final Machine machine;
  private final Loop loop;
  private final List<Fetch> underWay = new ArrayList<>();
  private final Set<String> beingTold = new HashSet<>();

  SimulatedTransfers(Realm realm, Machine machine, Loop loop) {
    this.realm = realm;
    this.machine = machine;
    this.loop = loop;
  }

  @Override
  public void fetch(
      String address, TransferRequest request, Consumer<@Nullable PackedBatches> done) {
    new Fetch(address, request, done).start();
  }

  @Override
  public void pace(String address, long bytesPerSecond) {
    for (Fetch fetch : underWay) {
      if (fetch.address.equals(address) && fetch.pace != null) {
        fetch.pace.change(bytesPerSecond);
      }
    }
  }

  @Override
  public void cancel(String address) {
    underWay.stream().filter(fetch -> fetch.address.equals(address)).toList().forEach(Fetch::fail);
  }

  /** Adds the notices that the transfer loop sends in the protocol loop's long turns. */
  Network withBusyNotices(Network network) {
    var notices = new BusyNotices(network, this::tell, loop::nowMs);
    keepChecking(notices);
    return notices;
  }

  private void keepChecking(BusyNotices notices) {
    if (!loop.isStopped()) {
      notices.check();
      realm.timeline().afterMs(BusyNotices.CHECK_MS, () -> keepChecking(notices));
    }
  }

  private void tell(String address, TransferRequest notice) {
    if (!loop.isPaused() && beingTold.add(address)) {
      new Fetch(address, notice, _ -> {}).start();
    }
  }

  private static PeerMessage asMessage(TransferRequest request) {
    return PeerMessage.newBuilder()
        .setPartition(request.getPartition())
        .setHistoryRequest(
            HistoryRequest.newBuilder()
                .setOffset(request.getOffset())
                .setMaxBytes(request.getMaxBytes()))
        .build();
  }

  private final class Fetch {
    /** Small, so that a short run has answers that fill their room, and batches that outgrow it. */
    private static final int MAX_ROOM_BYTES = 32 << 10;

    final String address;
    @Nullable AnswerPace pace;
    private final TransferRequest request;
    private final Consumer<@Nullable PackedBatches> done;

    Fetch(String address, TransferRequest request, Consumer<@Nullable PackedBatches> done) {
      this.address = address;
      this.request = request;
      this.done = done;
    }

    void start() {
      underWay.add(this);
      Machine holder = realm.at(address);
      if (holder == null) {
        fail();
      } else {
        realm
            .wires()
            .sendApart(machine, holder, asMessage(request), 0, () -> serve(holder), this::fail);
      }
    }

    private boolean end() {
      if (request.hasBusySender()) {
        beingTold.remove(address);
      }
      return underWay.remove(this);
    }

    void serve(Machine holder) {
      Incarnation process = holder.process();
      if (process == null) {
        fail();
        return;
      }
      int wantedBytes = PackedBatches.roomFor(request.getMaxBytes());
      int roomBytes =
          loop.share() == null && !realm.wires().hasRegions()
              ? Math.min(wantedBytes, MAX_ROOM_BYTES)
              : wantedBytes;
      PackedBatches answer = PackedBatches.in(ByteBuffer.allocate(roomBytes));
      process.serve(request, answer, () -> reply(holder, answer.bytes()));
    }

    void fail() {
      if (end()) {
        realm.trace().count("transfer: failed");
        loop.soon(() -> done.accept(null));
      }
    }

    private void reply(Machine holder, ByteBuffer bytes) {
      Runnable arrival =
          () -> {
            if (end()) {
              realm.trace().count("transfer: answered");
              loop.run(() -> done.accept(PackedBatches.read(bytes)));
            }
          };
      pace = new AnswerPace(request, bytes.limit());
      send(holder, pace, bytes.limit(), arrival);
    }

    private void send(Machine holder, AnswerPace steps, int bytesLeft, Runnable arrival) {
      // Near answers go whole, as each step costs an event.
      int bytes = request.getCompress() ? Math.min(steps.stepBytes(), bytesLeft) : bytesLeft;
      if (bytes == bytesLeft) {
        realm.wires().sendApart(holder, machine, REPLY, bytes, arrival, this::fail);
      } else if (underWay.contains(this)) {
        realm.wires().sendApart(holder, machine, REPLY, bytes, () -> {}, this::fail);
        realm
            .timeline()
            .afterMs(AnswerPace.STEP_MS, () -> send(holder, steps, bytesLeft - bytes, arrival));
      }
    }
  }
}
