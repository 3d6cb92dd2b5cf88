package dev.baton.core.leg;

import dev.baton.core.flow.Credit;
import dev.baton.core.proto.Ack;
import dev.baton.core.proto.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a replica knows of one other that it sends its log to. */
final class Feed {
  final int node;
  final Credit credit;

  /** A bit for each rank in which it waits for credit. */
  int waitsIn;

  /** It lets small entries gather, to send them together. */
  boolean gathers;

  /** Unless it is zero, the feed has lacked credit to send this entry since that time. */
  long lapIndex;

  long lapStartMs;
  boolean lastLapWasLong;

  boolean reviewDue;
  boolean lagIsWatched;

  /** The receiver has been too slow for entries, since that time, and is due a snapshot. */
  boolean isLeftBehind;

  long leftBehindAtMs;
  long broughtBackAtMs = Long.MIN_VALUE;

  /** A member gets a leader's whole log. A shadow gets only what has committed. */
  boolean toMember;

  /** Nothing waits for a former member or a standby, so they get only what is spare. */
  boolean isBackground;

  /** The shadows that the receiver feeds in turn. */
  List<Integer> relayTo = List.of();

  /** It has been given some, and may not have heard yet that it has none now. */
  boolean wasRelay;

  /** Those of them that it has no link to. */
  List<Integer> unreached = List.of();

  long sentIndex;

  /** The entries after this index may be in flight, or needed again. */
  long windowStart;

  /** While the log is short of room: an entry that the receiver has lacked since that time. */
  long owedIndex;

  long owedSinceMs;

  /** The receiver should be asked for an Ack even if there is nothing new. */
  boolean prompted = true;

  /** For a receiver with no state, the lowest route version that it would take. Otherwise -1. */
  long wantedSnapshot = -1;

  /** Nothing follows a snapshot until it is answered, since it could be overtaken. */
  boolean awaitsSnapshot;

  /** An entry has arrived damaged, and may well do so again. */
  boolean rests;

  /** Refusals of earlier rounds are echoes of the one that made this feed rewind. */
  long rewoundInRound;

  long toldCommit;
  long toldSettled;
  boolean toldHistoryWhole;

  /** The receiver serves consumers of its zone, until that time. */
  boolean hasReaders;

  long readersUntilMs;

  /** The incarnation that the progress below belongs to. */
  @Nullable Member receiver;

  /** How far the receiver's disk has the log, in any role. */
  long storedIndex = -1;

  /** How far it has confirmed the log, and which round, as a member in the leader's term. */
  long matchIndex;

  long confirmedRound;

  List<Ack.Relayed> relayed = List.of();

  Feed(int node, Credit credit, long sentIndex, long windowStart, long round) {
    this.node = node;
    this.credit = credit;
    this.sentIndex = sentIndex;
    this.windowStart = windowStart;
    this.rewoundInRound = round;
  }
}
