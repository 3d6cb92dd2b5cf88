package dev.baton.groups.routing;

import dev.baton.core.proto.Token;
import dev.baton.groups.request.Term;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How far this process knew one shard's tokens to have come, over the recent past. A connection's
 * requests are sent after it opens, and so after every commit with a token known by then. What has
 * been forgotten can only make a request look older than it is.
 */
final class KnownTokens {
  private static final int MAX_HEARD = 2_048;
  private static final int MAX_TERMS = 4;

  /** From routes and from the answers to forwarded requests, by the end of their millisecond. */
  private final NavigableMap<Long, Token> heard = new TreeMap<>();

  /** This process's own, by their start. */
  private final NavigableMap<Long, Term> terms = new TreeMap<>();

  private Token latest = Token.getDefaultInstance();
  private int lastOwnEpoch = -1;

  void hear(Token token, long nowMs) {
    if (token.getShardEpoch() == latest.getShardEpoch()
        ? token.getCounter() > latest.getCounter()
        : token.getShardEpoch() > latest.getShardEpoch()) {
      latest = token;
      keep(heard, nowMs + 1, token, MAX_HEARD);
    }
  }

  int latestEpoch() {
    return latest.getShardEpoch();
  }

  void runs(Term term) {
    if (term.epoch() != lastOwnEpoch) {
      lastOwnEpoch = term.epoch();
      keep(terms, term.openedAtMs(), term, MAX_TERMS);
    }
  }

  Token at(long atMs) {
    var entry = heard.floorEntry(atMs);
    Token known = entry == null ? Token.getDefaultInstance() : entry.getValue();
    var own = terms.floorEntry(atMs);
    if (own == null || own.getValue().epoch() < known.getShardEpoch()) {
      return known;
    }
    Term term = own.getValue();
    return Token.newBuilder().setShardEpoch(term.epoch()).setCounter(term.counterAt(atMs)).build();
  }

  private static <T> void keep(NavigableMap<Long, T> history, long atMs, T value, int limit) {
    history.put(atMs, value);
    if (history.size() > limit) {
      history.pollFirstEntry();
    }
  }
}
