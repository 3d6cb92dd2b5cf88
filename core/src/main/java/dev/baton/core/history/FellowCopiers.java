package dev.baton.core.history;

import java.util.Map;

/**
 * Keeps the sum of a cluster's rates over a long link steady while its nodes begin and end their
 * copies. Each rate follows the link's queue by itself, but needs many round trips to find the room
 * that another node has left, or to make room for one.
 */
final class FellowCopiers {
  private Map<Integer, Long> before = Map.of();
  private boolean wasCopying;

  /**
   * Gives the rate with which this node goes on.
   *
   * @param others the rates of the cluster's other nodes that copy over the link now
   */
  double adjust(double own, boolean isCopying, Map<Integer, Long> others) {
    double ended = sumOfNew(before, others);
    double begun = sumOfNew(others, before);
    double ofOthers = sumOfNew(others, Map.of());
    boolean begins = isCopying && !wasCopying;
    before = others;
    wasCopying = isCopying;
    if (begins) {
      return others.isEmpty() ? own : Math.min(own, ofOthers / (others.size() + 1));
    }
    if (!isCopying || ended == begun) {
      return own;
    }
    double staying = own + ofOthers - begun;
    // Many that begin at once may together take more than there was.
    return own * Math.max((staying + ended - begun) / staying, 1.0 / (others.size() + 1));
  }

  private static double sumOfNew(Map<Integer, Long> rates, Map<Integer, Long> known) {
    return rates.entrySet().stream()
        .filter(rate -> !known.containsKey(rate.getKey()))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }
}
