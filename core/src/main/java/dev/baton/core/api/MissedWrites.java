package dev.baton.core.api;

import dev.baton.core.proto.LastWord;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * What is known of the writes that a lost leader had acknowledged, and that no survivor has. Times
 * are in epoch milliseconds, by that leader's clock.
 *
 * @param records so many are lost for certain
 * @param keptUntilMs none from before this time is among them, or zero if that is not known
 * @param lacksEarlier whether the copy also has holes before its end, which the rest leaves out
 * @param lastWordMs when the leader last said so. Nobody can count what it took after that
 */
public record MissedWrites(long records, long keptUntilMs, boolean lacksEarlier, long lastWordMs) {
  /** Below this, a copy was as close behind as any can be seen to be. */
  private static final long IN_STEP_MS = 3_000;

  public static MissedWrites of(LastWord word, long keptEndOffset, boolean lacksEarlier) {
    return new MissedWrites(
        Math.max(0, word.getEndOffset() - keptEndOffset),
        word.getCompleteUntilMs(),
        lacksEarlier,
        word.getAtMs());
  }

  public MissedWrites plus(MissedWrites other) {
    return new MissedWrites(
        records + other.records,
        Math.min(keptUntilMs, other.keptUntilMs),
        lacksEarlier || other.lacksEarlier,
        Math.min(lastWordMs, other.lastWordMs));
  }

  public String describe() {
    return describeEnd("the copy") + (lacksEarlier ? "; the copy lacks earlier records" : "");
  }

  private String describeEnd(String copy) {
    if (!isKnown()) {
      return "how far the copy was behind is not known";
    }
    if (records > 0) {
      return "at least %,d acknowledged records are lost%s"
          .formatted(records, keptUntilMs == 0 ? "" : ", from " + span());
    }
    if (lastWordMs - keptUntilMs >= IN_STEP_MS) {
      return copy + " may lack what was acknowledged from " + span();
    }
    return lacksEarlier
        ? copy + " reaches to what was acknowledged at " + at(keptUntilMs)
        : copy + " was in step, and has all that was acknowledged until " + at(keptUntilMs);
  }

  /** Of all the partitions that go on from a copy. */
  public static String summarize(List<MissedWrites> all) {
    List<MissedWrites> known = all.stream().filter(MissedWrites::isKnown).toList();
    String unknown =
        "It is not known how far the copies of %,d partitions were behind: their nodes have restarted, were not told, or ran an earlier release."
            .formatted(all.size() - known.size());
    if (known.isEmpty()) {
      return unknown;
    }
    MissedWrites sum = known.stream().reduce(MissedWrites::plus).orElseThrow();
    return "Of %,d partitions that go on from a copy, %s.\nNo survivor can count what was acknowledged after about %s. If the lost cluster ran on, that is lost too.%s"
        .formatted(
            known.size(),
            sum.describeEnd("each") + (sum.lacksEarlier ? ", and some lack earlier records" : ""),
            at(sum.lastWordMs),
            known.size() < all.size() ? "\n" + unknown : "");
  }

  private boolean isKnown() {
    return records > 0 || keptUntilMs > 0;
  }

  private String span() {
    return "%s on, %,d s before the last word from the lost cluster"
        .formatted(at(keptUntilMs), (lastWordMs - keptUntilMs) / 1000);
  }

  private static Instant at(long epochMs) {
    return Instant.ofEpochMilli(epochMs).truncatedTo(ChronoUnit.SECONDS);
  }
}
