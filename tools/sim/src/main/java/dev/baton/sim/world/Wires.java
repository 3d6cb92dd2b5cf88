package dev.baton.sim.world;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Piece;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The network between nodes. Left alone, each wire delivers everything, in order. */
public final class Wires {
  /** The chance of each mishap, for each envelope. A late one is passed by those behind it. */
  public record Weather(double lost, double doubled, double late, int maxLateMs) {
    public static final Weather CLEAR = new Weather(0, 0, 0, 1);
  }

  /** Picks messages, for a scenario. */
  public interface Filter {
    boolean matches(int from, int to, PeerMessage message);
  }

  /** Undoes one fault. Doing so twice is harmless. */
  public interface Mend {
    void mend();
  }

  /** One direction between two machines. */
  private static final class Wire {
    final int from;
    final int to;
    final List<Object> cuts = new ArrayList<>();
    final List<PeerMessage> stowaways = new ArrayList<>();
    long lastArrivalMicros;
    long sentByMicros;
    double resendChance;

    /** Zero for no limit. */
    int bytesPerSecond;

    Wire(int from, int to) {
      this.from = from;
      this.to = to;
    }
  }

  /** A machine's network card, for which all its wires queue. */
  private static final class Card {
    final int packetsPerSecond;
    long busyUntilMicros;

    Card(int packetsPerSecond) {
      this.packetsPerSecond = packetsPerSecond;
    }
  }

  private static final int PACKET_BYTES = 1_500;

  /** Linux's shortest retransmission timeout. */
  private static final long RESEND_MICROS = 200_000;

  private final Timeline timeline;
  private final Trace trace;
  private final Dice dice;
  private final Layout layout;
  private final Long2ObjectHashMap<Wire> wires = new Long2ObjectHashMap<>();
  private final Map<Integer, Card> cards = new HashMap<>();
  private final List<Filter> filters = new ArrayList<>();
  private final Map<Filter, UnaryOperator<PeerMessage>> alterations = new LinkedHashMap<>();
  private Weather weather = Weather.CLEAR;
  private @Nullable RegionLink regions;

  Wires(Timeline timeline, Trace trace, Dice dice, Layout layout) {
    this.timeline = timeline;
    this.trace = trace;
    this.dice = dice;
    this.layout = layout;
  }

  /** An envelope's messages, with the snapshots and history that travel in one piece. */
  public static List<PeerMessage> messagesIn(Envelope envelope) {
    List<PeerMessage> messages = new ArrayList<>(envelope.getMessagesList());
    for (Piece piece : envelope.getPiecesList()) {
      PeerMessage whole = wholeMessage(piece);
      if (whole != null) {
        messages.add(whole);
      }
    }
    return messages;
  }

  /** Null if the piece is only part of one. */
  public static @Nullable PeerMessage wholeMessage(Piece piece) {
    try {
      return piece.getOffset() == 0 && piece.getLast()
          ? PeerMessage.parseFrom(piece.getBytes())
          : null;
    } catch (InvalidProtocolBufferException e) {
      throw new Violation("NoException", "a whole piece is no message", e);
    }
  }

  /** Puts the clusters in two regions. That is no fault, so nothing mends it. */
  public RegionLink separateRegions(int roundTripMs, int bytesPerSecond) {
    trace.headline(
        "regions " + roundTripMs + " ms and " + bytesPerSecond + " bytes a second apart");
    regions = new RegionLink(roundTripMs, bytesPerSecond);
    return regions;
  }

  public boolean hasRegions() {
    return regions != null;
  }

  public void setWeather(Weather weather) {
    trace.headline(weather.toString());
    this.weather = weather;
  }

  /** Loses all that the first machines send to the second. The other way stays open. */
  public Mend cutOneWay(Collection<Machine> senders, Collection<Machine> receivers) {
    trace.headline("cut " + senders + " > " + receivers);
    var cut = new Object();
    List<Wire> severed = new ArrayList<>();
    senders.forEach(from -> receivers.forEach(to -> severed.add(wire(from, to))));
    severed.forEach(wire -> wire.cuts.add(cut));
    return () -> {
      trace.headline("mend " + senders + " > " + receivers);
      severed.forEach(wire -> wire.cuts.remove(cut));
    };
  }

  public Mend cut(Collection<Machine> side, Collection<Machine> otherSide) {
    Mend there = cutOneWay(side, otherSide);
    Mend back = cutOneWay(otherSide, side);
    return () -> {
      there.mend();
      back.mend();
    };
  }

  /** Holds back what is sent for a while and then delivers it in order, as TCP would. */
  public void stall(Collection<Machine> senders, Collection<Machine> receivers, long durationMs) {
    trace.headline("stall " + senders + " > " + receivers + " for " + durationMs + " ms");
    long untilMicros = timeline.nowMicros() + durationMs * 1000;
    for (Machine from : senders) {
      for (Machine to : receivers) {
        Wire wire = wire(from, to);
        wire.lastArrivalMicros = Math.max(wire.lastArrivalMicros, untilMicros);
      }
    }
  }

  /** A lossy link as TCP shows it: a lost packet is sent again, and all behind it waits. */
  public Mend loseAndResend(Machine machine, double chance) {
    trace.headline("lose " + chance + " of the packets of " + machine);
    List<Wire> lossy = wiresWhere((from, to) -> from == machine.id() || to == machine.id());
    lossy.forEach(wire -> wire.resendChance = chance);
    return () -> lossy.forEach(wire -> wire.resendChance = 0);
  }

  /** The machine reads only this fast from each peer, and the rest queues up. */
  public Mend narrow(Machine machine, int bytesPerSecond) {
    trace.headline("let " + machine + " read " + bytesPerSecond + " bytes a second");
    return narrow(wiresWhere((_, to) -> to == machine.id()), bytesPerSecond);
  }

  /** The same for what these machines send to those, on each wire by itself. */
  public Mend narrow(
      Collection<Machine> senders, Collection<Machine> receivers, int bytesPerSecond) {
    trace.headline("narrow " + senders + " > " + receivers + " to " + bytesPerSecond);
    return narrow(
        senders.stream().flatMap(from -> receivers.stream().map(to -> wire(from, to))).toList(),
        bytesPerSecond);
  }

  private static Mend narrow(List<Wire> narrow, int bytesPerSecond) {
    narrow.forEach(wire -> wire.bytesPerSecond = bytesPerSecond);
    return () -> narrow.forEach(wire -> wire.bytesPerSecond = 0);
  }

  /** The machine sends only so many packets a second to all its peers, and the rest queues up. */
  public Mend limitPackets(Machine machine, int perSecond) {
    trace.headline("let " + machine + " send " + perSecond + " packets a second");
    cards.put(machine.id(), new Card(perSecond));
    return () -> cards.remove(machine.id());
  }

  /** Loses every envelope that holds a matching message, since no real network loses less. */
  public Mend drop(Filter filter) {
    filters.add(filter);
    return () -> filters.remove(filter);
  }

  /** Changes the matching messages, as bad memory at either end would. */
  public Mend alter(Filter filter, UnaryOperator<PeerMessage> change) {
    alterations.put(filter, change);
    return () -> alterations.remove(filter);
  }

  /** Adds a message to the next envelope, such as an old fact that any node might still send. */
  public void slipIn(Machine from, Machine to, PeerMessage message) {
    wire(from, to).stowaways.add(message);
  }

  /** Ends every cut, filter and bad weather. What is already on its way still arrives. */
  public void heal() {
    for (Wire wire : wires.values()) {
      wire.cuts.clear();
      wire.resendChance = 0;
      wire.bytesPerSecond = 0;
    }
    cards.clear();
    filters.clear();
    alterations.clear();
    weather = Weather.CLEAR;
  }

  /** Tells a machine that its connection from a process has closed, unless the wire is cut. */
  public void reset(Machine from, Member sender, Machine to) {
    Wire wire = wire(from, to);
    if (wire.cuts.isEmpty()) {
      timeline.afterMicros(transitMicros(wire, from, to), () -> readClose(sender, to));
    }
  }

  /** Were it to overtake what waits in the socket, a killed node would pass for a silent one. */
  private static void readClose(Member sender, Machine to) {
    Hardware.Share share = to.share();
    if (share == null) {
      to.connectionLost(sender);
    } else {
      share.afterReading(sender.getNode(), () -> to.connectionLost(sender));
    }
  }

  void send(Machine from, Machine to, Envelope sent) {
    Wire wire = wire(from, to);
    Envelope envelope =
        wire.stowaways.isEmpty() ? sent : sent.toBuilder().addAllMessages(wire.stowaways).build();
    wire.stowaways.clear();
    if (!wire.cuts.isEmpty() || dice.chance(weather.lost) || isFiltered(from, to, envelope)) {
      trace.envelope(to.id(), envelope, "LOST ");
      return;
    }
    Hardware.Share share = from.share();
    if (share != null) {
      share.send(to, envelope, () -> to.receive(envelope));
      return;
    }
    if (wire.resendChance > 0 && dice.chance(wire.resendChance)) {
      wire.lastArrivalMicros =
          Math.max(wire.lastArrivalMicros, timeline.nowMicros() + RESEND_MICROS);
    }
    if (wire.bytesPerSecond > 0) {
      wire.lastArrivalMicros =
          Math.max(wire.lastArrivalMicros, timeline.nowMicros())
              + envelope.getSerializedSize() * 1_000_000L / wire.bytesPerSecond;
    }
    queueForCard(wire, envelope);
    wire.lastArrivalMicros =
        Math.max(
            wire.lastArrivalMicros,
            timeline.nowMicros() + crossingMicros(from, to, envelope::getSerializedSize, false));
    long transitMicros = transitMicros(wire, from, to);
    Runnable arrival =
        () -> to.receive(alterations.isEmpty() ? envelope : altered(from, to, envelope));
    timeline.afterMicros(transitMicros + (dice.chance(weather.late) ? lateMicros() : 0), arrival);
    if (dice.chance(weather.doubled)) {
      timeline.afterMicros(transitMicros + lateMicros(), arrival);
    }
  }

  /** Carries half of a transfer, on a connection of its own that ends if anything is lost. */
  void sendApart(
      Machine from, Machine to, PeerMessage like, int bytes, Runnable arrival, Runnable failure) {
    Wire wire = wire(from, to);
    boolean lost =
        !wire.cuts.isEmpty()
            || dice.chance(weather.lost)
            || filters.stream().anyMatch(filter -> filter.matches(from.id(), to.id(), like));
    Hardware.Share share = from.share();
    if (share != null && !lost) {
      share.transfer(to, bytes, arrival);
      return;
    }
    long micros =
        Math.max(transitMicros(wire, from, to), crossingMicros(from, to, () -> bytes, true))
            + (wire.bytesPerSecond > 0 ? bytes * 1_000_000L / wire.bytesPerSecond : 0)
            + (dice.chance(weather.late) ? lateMicros() : 0);
    timeline.afterMicros(micros, lost ? failure : arrival);
  }

  private long crossingMicros(Machine from, Machine to, IntSupplier bytes, boolean isTransfer) {
    return regions == null || from.cluster().equals(to.cluster())
        ? 0
        : regions.carry(to.cluster(), bytes.getAsInt(), isTransfer, timeline.nowMicros());
  }

  /** As in TCP, what joins a wire that is already waiting shares its packets. */
  private void queueForCard(Wire wire, Envelope envelope) {
    Card card = cards.get(wire.from);
    if (card != null) {
      long nowMicros = timeline.nowMicros();
      int bytes = envelope.getSerializedSize();
      long sentBytes = wire.sentByMicros > nowMicros ? bytes : Math.max(bytes, PACKET_BYTES);
      card.busyUntilMicros =
          Math.max(card.busyUntilMicros, nowMicros)
              + sentBytes * 1_000_000 / PACKET_BYTES / card.packetsPerSecond;
      wire.sentByMicros = card.busyUntilMicros;
      wire.lastArrivalMicros = Math.max(wire.lastArrivalMicros, card.busyUntilMicros);
    }
  }

  private Envelope altered(Machine from, Machine to, Envelope envelope) {
    Envelope.Builder altered = envelope.toBuilder();
    alterations.forEach(
        (filter, change) -> {
          for (int i = 0; i < altered.getMessagesCount(); i++) {
            if (filter.matches(from.id(), to.id(), altered.getMessages(i))) {
              altered.setMessages(i, change.apply(altered.getMessages(i)));
            }
          }
        });
    return altered.build();
  }

  private boolean isFiltered(Machine from, Machine to, Envelope envelope) {
    for (Filter filter : filters) {
      for (PeerMessage message : messagesIn(envelope)) {
        if (filter.matches(from.id(), to.id(), message)) {
          return true;
        }
      }
    }
    return false;
  }

  private long lateMicros() {
    return dice.spread(100, weather.maxLateMs * 1000);
  }

  private long transitMicros(Wire wire, Machine from, Machine to) {
    boolean near = from.cluster().equals(to.cluster());
    int leastMicros = near ? layout.hopMicros() : layout.linkMicros();
    long arrivalMicros = timeline.nowMicros() + dice.between(leastMicros, 2 * leastMicros);
    wire.lastArrivalMicros = Math.max(wire.lastArrivalMicros, arrivalMicros);
    return wire.lastArrivalMicros - timeline.nowMicros();
  }

  private List<Wire> wiresWhere(BiPredicate<Integer, Integer> ends) {
    return wires.values().stream().filter(wire -> ends.test(wire.from, wire.to)).toList();
  }

  private Wire wire(Machine from, Machine to) {
    return wires.computeIfAbsent(
        (long) from.id() << 20 | to.id(), (long _) -> new Wire(from.id(), to.id()));
  }
}
