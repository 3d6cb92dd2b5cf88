package dev.baton.core.peer;

import static dev.baton.core.model.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.codec.MessageReader;
import dev.baton.core.codec.ProtoWriter;
import dev.baton.core.codec.ReplicaMessage;
import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Intake;
import dev.baton.core.port.Network;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.stripe.PerStripe;
import dev.baton.core.stripe.Stripes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns a network that loses and reorders into ordered links that say when they have failed.
 *
 * <p>Messages on a link arrive at most once, in order but for bulk ones (see {@link Outbox}), and
 * only at the incarnation that they were meant for. Whenever one may have been lost, or the peer
 * goes down, comes up or restarts, the link is <em>reset</em> at both ends, and each part of the
 * node sends again what it still needs. So nothing above has a retransmission timer, and an idle
 * partition costs no messages.
 */
public final class Peers {
  /**
   * Hears from the links. A reset comes before the messages that follow it. An introduction goes
   * back to {@link Peers#introduce}.
   */
  public interface Listener extends MessageReader.Receiver {

    void onReset(int node);

    /** Whether the message may be delivered while the loop is {@link Stripes forked}. */
    default boolean takesForked(Member from, ReplicaMessage message) {
      return false;
    }
  }

  public static final long HEARTBEAT_MS = 120;

  private static final int BEATS_BETWEEN_GREETINGS = 3;

  /** Links that nobody watches rest for so long that each beat has about this many of them. */
  private static final int UNWATCHED_LINKS_PER_BEAT = 4;

  private static final int MAX_REST_BEATS = 40;

  /**
   * A node always watches this many others of its cluster. Otherwise all that have no partitions
   * would feel alone when their controller fails, and would all watch each other.
   */
  private static final int SENTINELS = 2;

  private final Member self;
  private final Network network;
  private final Scheduler scheduler;
  private final NodeDirectory directory;
  private final Introductions introductions;
  private final BusyLinks busyLinks;
  private final Patience patience;
  private final LoopLoad loopLoad = new LoopLoad();
  private final Stripes stripes;
  private final Intake intake;
  private final ClusterLinks clusterLinks;
  private final LinkCredits credits;
  private final MessageSorter sorter;
  private final PerStripe<StagedMessages> staged;
  private final Reassembler.Parser piecesParser;
  private final Listener listener;
  private final List<Link> unflushed = new ArrayList<>();
  private IntPredicate needed = _ -> false;
  private long beats;
  private long startedAtMs = Long.MAX_VALUE;
  private LongConsumer onEarlierPosition = _ -> {};

  private boolean aside;
  private boolean flushScheduled;
  private boolean retryScheduled;

  public Peers(
      NodeDirectory directory,
      List<String> seedAddresses,
      Network network,
      Scheduler scheduler,
      Stripes stripes,
      Intake intake,
      Listener listener) {
    this.self = directory.self();
    this.directory = directory;
    this.introductions = new Introductions(directory, seedAddresses);
    this.clusterLinks = new ClusterLinks(directory, scheduler, this::announceNodeState);
    this.patience = new Patience(directory, clusterLinks);
    this.network = network;
    this.scheduler = scheduler;
    this.busyLinks = new BusyLinks(scheduler);
    this.listener = listener;
    this.stripes = stripes;
    this.intake = intake;
    this.credits = new LinkCredits(directory, scheduler, intake, clusterLinks, this::flushAtPace);
    this.staged =
        new PerStripe<>(stripes, StagedMessages::new, sent -> sent.drain(this::sendStaged));
    var reader = new MessageReader(listener);
    this.sorter = new MessageSorter(stripes, listener, reader);
    this.piecesParser = new Reassembler.Parser(reader);
  }

  public void start() {
    startedAtMs = scheduler.nowMs();
    loopLoad.start(startedAtMs);
    beat();
  }

  /** Unlike the node's uptime, it leaves out the replay of the journal. */
  public long reachableForMs() {
    return Math.max(0, scheduler.nowMs() - startedAtMs);
  }

  /** Whether any node may still come up, even one that is known only by hearsay. */
  public boolean missesAnyNode() {
    return directory.links().stream().anyMatch(link -> !link.up && !directory.isGoneForGood(link));
  }

  /** Names the nodes whose silence must be noticed at once, even while their links are idle. */
  public void watch(IntPredicate nodes) {
    needed = nodes;
  }

  /** Sends to the node's present incarnation. */
  public void send(int node, PeerMessage message) {
    if (stripes.isForked()) {
      staged.get().add(node, message);
      return;
    }
    Outbox outbox = outboxInUse(node);
    if (outbox != null) {
      outbox.add(message);
      ClusterLink across = message.hasHistoryReply() ? clusterLinks.with(node) : null;
      if (across != null) {
        across.onAnswered(message.getSerializedSize());
      }
      // Probes look for slow nodes. Behind a gap they would count a queue twice.
      if (message.hasProbe() || message.hasProbeReply()) {
        flushSoon(requireNonNull(directory.link(node)));
      }
    }
  }

  public void send(int node, ReplicaMessage message) {
    if (stripes.isForked()) {
      staged.get().add(node, message);
      return;
    }
    Outbox outbox = outboxInUse(node);
    if (outbox != null) {
      outbox.add(message);
    }
  }

  /** Sends only if the node has not restarted, as every answer must. */
  public void send(Member to, PeerMessage message) {
    if (isPresent(to)) {
      send(to.getNode(), message);
    }
  }

  public void send(Member to, ReplicaMessage message) {
    if (isPresent(to)) {
      send(to.getNode(), message);
    }
  }

  /** Runs the action soon after the snapshots and history that now wait for the node are gone. */
  public void whenBulkSent(int node, Runnable action) {
    Link link = directory.link(node);
    if (link == null) {
      scheduler.soon(action);
    } else {
      link.outbox.whenBulkSent(() -> scheduler.soon(action));
    }
  }

  /** Whether more entries for the node would only wait in this one's heap. */
  public boolean isBackedUp(int node) {
    Link link = directory.link(node);
    // Each of the other stripes may have staged as much as this one.
    long comingBytes = stripes.isForked() ? (long) staged.get().bytes() * stripes.count() : 0;
    return link != null && link.outbox.isBackedUp(comingBytes);
  }

  /** What this node may still feed that one. */
  public Credit credit(int node) {
    return credits.with(node);
  }

  public ClusterLinks clusterLinks() {
    return clusterLinks;
  }

  public Intake intake() {
    return intake;
  }

  /** Sends news that needs no answer. Unless it is urgent, it leaves a resting link to rest. */
  public void tell(int node, List<PeerMessage> news, boolean urgent) {
    Link link = directory.link(node);
    if (link != null && link.up && !news.isEmpty()) {
      news.forEach(link.outbox::add);
      if (urgent || !link.heartbeatTimer.isResting()) {
        flushAtPace(link);
      }
    }
  }

  /** Leaves news to wait until the link next carries something, either way. */
  public void tellWithNext(int node, PeerMessage news) {
    Link link = directory.link(node);
    if (link != null && link.up) {
      link.outbox.add(news);
    }
  }

  /** Tells the peers of a change in this node's state without waiting for a heartbeat. */
  public void announceNodeState() {
    directory.links().stream().filter(Link::isHeard).forEach(this::flushSoon);
  }

  /** Hears what each peer's {@link JournalWitness} says of this disk. */
  public void onEarlierPosition(LongConsumer action) {
    onEarlierPosition = action;
  }

  public boolean isAside() {
    return aside;
  }

  /** While a node stands aside, all its links are down at both ends. */
  public void setAside(boolean aside) {
    if (this.aside != aside) {
      this.aside = aside;
      List.copyOf(directory.links()).forEach(link -> update(link, false, false));
    }
  }

  public void receive(EncodedEnvelope encoded) {
    Envelope envelope = encoded.header();
    Member from = envelope.getFrom();
    Link link = directory.linkFor(envelope);
    if (link == null) {
      return;
    }
    boolean lost = !from.equals(link.peer);
    if (lost && link.isHeard() && link.isPrevious(from)) {
      return;
    }
    boolean forUs = envelope.getToIncarnation() == self.getIncarnation();
    if (forUs && envelope.getSequence() <= link.lastReceivedFrom(from)) {
      return;
    }
    if (!forUs && !lost && link.up) {
      // It greets a seed, which does not show that its messages for this node arrive.
      return;
    }
    if (lost) {
      stripes.runQueued();
      link.meet(from);
    }
    if (!link.isHeard()) {
      flushSoon(link);
    }
    link.heartbeatTimer.received(envelope);
    link.closed = false;
    link.wantsIntroductions = envelope.getWantsIntroductions();
    if (!forUs) {
      link.hearsUs = false;
      update(link, lost, false);
      return;
    }
    if (envelope.getSequence() != link.receivedSequence + 1) {
      // A reset makes traffic, which on a bad link makes more gaps. So there is one for each beat.
      link.pieces.clear();
      link.gapsInBeat++;
      lost |= link.gapsInBeat == 1;
    }
    // A node ignores most legs until it is admitted, so that counts as a loss too.
    lost |=
        NodeDirectory.takesPart(link.nodeState) != NodeDirectory.takesPart(envelope.getNodeState());
    boolean resetByPeer = envelope.getResets() != link.peerResets;
    if (lost || resetByPeer) {
      // Replicas must not see the peer's new state until they hear of the reset.
      stripes.runQueued();
    }
    link.receivedSequence = envelope.getSequence();
    link.peerResets = envelope.getResets();
    link.hearsUs = envelope.getHearsYou();
    link.pace.onReceived(envelope, scheduler.nowMs());
    link.delay.onReceived(envelope, link.up && !lost, scheduler.nowMs());
    link.clock.onTold(envelope.getWallClockMs(), scheduler);
    directory.setNodeState(link, envelope.getNodeState());
    link.witness.note(from, envelope.getNodeState());
    onEarlierPosition.accept(envelope.getEarlierPosition());
    update(link, lost, resetByPeer);
    link.outbox.confirm(envelope.getConfirmsSequence());
    publishLoadIfOverdue();
    deliver(link, encoded);
    credits.onDelivered(link, envelope);
    if (link.unconfirmedBytes >= scheduler.scale().ofTraffic(Outbox.MAX_ENVELOPE_BYTES)) {
      flushSoon(link);
    } else if (link.outbox.isReady()) {
      flushAtPace(link);
    }
  }

  /** Part of a large envelope has come. The peer's heartbeats wait behind it, so it stands in. */
  public void stillReceiving(Member peer) {
    Link link = directory.link(peer.getNode());
    if (link != null && peer.equals(link.peer)) {
      link.heartbeatTimer.prolong();
      link.receivedParts++;
    }
  }

  public void connectionLost(Member peer) {
    Link link = directory.link(peer.getNode());
    if (link != null && peer.equals(link.peer)) {
      link.closed |= link.isHeard();
      link.heartbeatTimer.fallSilent();
      update(link, false, false);
    }
  }

  /** The incarnation may have outlived the close of its connection, and so is only silent. */
  public void mayStillRun(Member peer) {
    Link link = directory.link(peer.getNode());
    if (link != null && peer.equals(link.peer)) {
      link.closed = false;
    }
  }

  /** Whether the node's heartbeats have stopped with no close. Asking watches it for a while. */
  public boolean isSilent(int node) {
    Link link = directory.link(node);
    if (link == null || link.peer == null || link.closed) {
      return false;
    }
    link.heartbeatTimer.use();
    return !link.isHeard();
  }

  /** Whether the node's heartbeats arrive. It may still be down, as it need not hear this one. */
  public boolean isHeard(int node) {
    Link link = directory.link(node);
    return link != null && link.isHeard();
  }

  /** Learns of a node by hearsay, and greets it. */
  public void introduce(NodeInfo node) {
    Link link = directory.learnOf(node);
    if (link != null) {
      flushSoon(link);
    }
  }

  private boolean isPresent(Member incarnation) {
    Link link = directory.link(incarnation.getNode());
    return link != null && incarnation.equals(link.peer);
  }

  private void sendStaged(Consumer<ProtoWriter> message, int node) {
    Outbox outbox = outboxInUse(node);
    if (outbox != null) {
      outbox.add(message);
    }
  }

  /** Null if the node has never been heard from. */
  private @Nullable Outbox outboxInUse(int node) {
    Link link = directory.link(node);
    if (link == null || link.peer == null) {
      return null;
    }
    link.heartbeatTimer.use();
    flushAtPace(link);
    return link.outbox;
  }

  private void deliver(Link link, EncodedEnvelope envelope) {
    link.unconfirmedBytes += envelope.size();
    // The link's own instance, so that comparing senders seldom has to look at their fields.
    Member from = requireNonNull(link.peer);
    sorter.deliver(from, envelope);
    for (int i = 0; i < envelope.header().getPiecesCount(); i++) {
      if (link.pieces.add(envelope.header().getPieces(i))) {
        stripes.runQueued();
        piecesParser.read(from, link.pieces);
      }
    }
  }

  private void update(Link link, boolean lost, boolean resetByPeer) {
    boolean up = link.isHeard() && link.hearsUs && !aside;
    if (up != link.up || lost || resetByPeer) {
      // An acknowledgement from before a reset must not count for what is sent after it.
      stripes.runQueued();
    }
    if (up != link.up) {
      directory.setUp(link, up);
      lost = true;
    }
    if (lost) {
      link.resets++;
      flushSoon(link);
    }
    if (lost || resetByPeer) {
      link.pieces.clear();
      link.outbox.dropBulk();
      credits.onReset(link);
      if (!up) {
        link.outbox.clear();
      } else if (link.wantsIntroductions) {
        tell(link.node(), introductions.to(link), true);
      }
      check(!sorter.holdsMessages(), "a reset follows the messages that came before it");
      listener.onReset(link.node());
    }
  }

  private void beat() {
    int missedBeats = Math.min(loopLoad.onBeat(scheduler.nowMs()), MAX_REST_BEATS);
    publishLoad();
    boolean greet = beats++ % BEATS_BETWEEN_GREETINGS == 0;
    // A node that has lost all its neighbours must find out quickly whether it is cut off.
    var sentinels = new IntHashSet();
    sentinels.addAll(directory.nextInOwnCluster(SENTINELS));
    boolean alone =
        directory.links().stream()
            .noneMatch(
                link -> link.up && isNeeded(link, sentinels) && directory.isInOwnCluster(link));
    for (Link link : List.copyOf(directory.links())) {
      boolean gapUnanswered = link.gapsInBeat > 1;
      link.gapsInBeat = 0;
      boolean wasHeard = link.isHeard();
      link.heartbeatTimer.skip(missedBeats);
      if (link.heartbeatTimer.isAboutToExpire() && patience.excuses(link)) {
        link.heartbeatTimer.excuseBeat();
      }
      boolean due =
          link.heartbeatTimer.beat(
              isNeeded(link, sentinels) || (alone && directory.isInOwnCluster(link)));
      if (wasHeard) {
        update(link, gapUnanswered, false);
      }
      if (due && (link.isHeard() || (greet && introductions.isWorthGreeting(link)))) {
        flushSoon(link);
      }
    }
    if (greet) {
      for (String address : introductions.unmetSeeds()) {
        network.send(
            address, EncodedEnvelope.empty(header().setHello(directory.selfInfo()).build()));
      }
    }
    credits.onBeat();
    scheduler.after(HEARTBEAT_MS, this::beat);
  }

  private void publishLoad() {
    directory.setNodeState(
        loopLoad
            .describe(directory.nodeState().toBuilder(), scheduler)
            .setOutOfPackets(isOutOfPackets())
            .clearHeard()
            .addAllHeard(patience.heardNeighbours()));
    directory.starvation().onOwnLoad(loopLoad.isStuckInATurn());
  }

  /** The queue on a single link may just as well be its peer's. */
  private boolean isOutOfPackets() {
    int up = 0;
    int slowest = 0;
    for (int node : directory.neighbours()) {
      Link link = directory.link(node);
      if (link != null && link.up) {
        up++;
        slowest += link.pace.isAtItsSlowest() ? 1 : 0;
      }
    }
    return slowest > 1 && 2 * slowest > up;
  }

  /** A turn may last for seconds. Neighbours must hear meanwhile whether it is busy or starved. */
  private void publishLoadIfOverdue() {
    if (!loopLoad.sampleIfOverdue(scheduler.nowMs())) {
      return;
    }
    publishLoad();
    for (int node : directory.neighbours()) {
      Link link = directory.link(node);
      if (link != null && link.up) {
        transmit(link);
      }
    }
  }

  private boolean isNeeded(Link link, IntHashSet sentinels) {
    return needed.test(link.node()) || sentinels.contains(link.node());
  }

  private void flushSoon(Link link) {
    flushAtPace(link);
    link.flushIsUrgent = true;
  }

  private void flushAtPace(Link link) {
    stripes.checkNotForked();
    if (!link.flushDue) {
      link.flushDue = true;
      unflushed.add(link);
    }
    scheduleFlush();
  }

  private void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      scheduler.soon(this::flush);
    }
  }

  private void flush() {
    // What the queued steps send then shares these envelopes.
    stripes.runQueued();
    publishLoadIfOverdue();
    flushScheduled = false;
    List<Link> links = List.copyOf(unflushed);
    unflushed.clear();
    long nowMs = scheduler.nowMs();
    for (Link link : links) {
      if (!link.flushIsUrgent
          && !link.outbox.fillsPackets()
          && !link.pace.takeTurn(nowMs, busyLinks, link.outbox.newMessages())) {
        unflushed.add(link);
        continue;
      }
      link.flushIsUrgent = false;
      link.flushDue = false;
      link.unconfirmedBytes = 0;
      do {
        transmit(link);
      } while (link.outbox.isReady());
    }
    if (!unflushed.isEmpty() && !retryScheduled) {
      retryScheduled = true;
      scheduler.after(
          1,
          () -> {
            retryScheduled = false;
            scheduleFlush();
          });
    }
  }

  private void transmit(Link link) {
    ClusterLink across = clusterLinks.with(link);
    Network counted =
        across == null
            ? network
            : (address, envelope) -> {
              across.onSent(envelope);
              network.send(address, envelope);
            };
    link.outbox.send(envelopeFor(link), counted, link.info.getPeerAddress());
  }

  private Envelope.Builder envelopeFor(Link link) {
    Envelope.Builder envelope =
        header()
            .setToNode(link.node())
            .setToIncarnation(link.peer == null ? 0 : link.peer.getIncarnation())
            .setSequence(++link.sentSequence)
            .setResets(link.resets)
            .setEarlierPosition(link.witness.positionBefore(link.peer))
            .setWallClockMs(scheduler.wallClockMs())
            .setConfirmsSequence(link.receivedSequence)
            .setHearsYou(link.isHeard() && !aside)
            .setWantsIntroductions(introductions.areWantedFrom(link));
    link.pace.onSending(envelope, scheduler.nowMs(), busyLinks);
    link.delay.onSending(link.sentSequence, scheduler.nowMs());
    credits.onSending(link, envelope);
    link.heartbeatTimer.sending(envelope, link.isHeard() && !link.up ? 0 : restBeats(link));
    return link.up ? envelope : envelope.setHello(directory.selfInfo());
  }

  /** Rests differ by up to a quarter, so that links which carried the same news drift apart. */
  private int restBeats(Link link) {
    int most = Math.min(directory.links().size() / UNWATCHED_LINKS_PER_BEAT, MAX_REST_BEATS);
    return most - Math.floorMod(link.node(), most / 4 + 1);
  }

  private Envelope.Builder header() {
    return Envelope.newBuilder().setFrom(self).setNodeState(directory.nodeState());
  }
}
