package dev.baton.cli.option;

import dev.baton.cli.console.Failure;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * The options that describe a move, the same for planning it as for starting it. Zero and "no
 * topics" mean "the default" and "everything" to a node, so a slip such as an empty shell variable
 * must not get that far.
 */
public final class MoveOptions {
  /** The options that may change while a move runs. */
  public static final class Limits {
    @Option(
        names = "--handoffs-per-second",
        paramLabel = "N",
        description = "The most partitions to hand over in a second.")
    @Nullable Integer handoffsPerSecond;

    @Option(
        names = "--copy-rate",
        paramLabel = "SIZE",
        description =
            "The most history that each target node copies in a second, as in 50MB. Default: what live writes allow, up to 1GB.")
    @Nullable Size copyRate;

    @Option(
        names = "--link-rate",
        paramLabel = "SIZE",
        description =
            "The most that all nodes together send to the other cluster in a second, each way, as in 500MB. Default: what is spare.")
    @Nullable Size linkRate;

    @Option(
        names = "--max-wait",
        paramLabel = "TIME",
        description = "Start no handoff while writes on any node wait longer, as in 500ms.")
    @Nullable Duration maxWait;

    public MoveLimits get() {
      if (maxWait != null && (maxWait.toMillis() < 1 || maxWait.toHours() >= 1)) {
        throw new Failure("--max-wait must be at least 1ms, and under an hour");
      }
      if (handoffsPerSecond != null && handoffsPerSecond < 1) {
        throw new Failure("--handoffs-per-second must be at least 1");
      }
      if (copyRate != null && copyRate.bytes() < 1) {
        throw new Failure("--copy-rate must be more than zero");
      }
      if (linkRate != null && linkRate.bytes() < 1) {
        throw new Failure("--link-rate must be more than zero");
      }
      return new MoveLimits(
          handoffsPerSecond == null ? 0 : handoffsPerSecond,
          copyRate == null ? 0 : copyRate.bytes(),
          maxWait == null ? 0 : (int) maxWait.toMillis(),
          linkRate == null ? 0 : linkRate.bytes());
    }
  }

  /** The option that picks topics. */
  public static final class Topics {
    @Option(
        names = "--topics",
        split = ",",
        paramLabel = "GLOB",
        description = "Only these topics; * stands for any text. Default: everything.")
    @Nullable List<String> globs;

    public List<String> get() {
      return names("--topics", globs);
    }
  }

  /** The option that overrides checks. */
  public static final class Accept {
    @Option(
        names = "--accept",
        split = ",",
        paramLabel = "RISK",
        description =
            "Go ahead in spite of these checks: replication, disk, link, health or clients.")
    @Nullable List<Risk> risks;

    public List<Risk> get() {
      return risks == null ? List.of() : risks;
    }
  }

  @Option(names = "--from", required = true, paramLabel = "CLUSTER", description = "The source.")
  String from = "";

  @Option(names = "--to", required = true, paramLabel = "CLUSTER", description = "The target.")
  String to = "";

  @Mixin final Topics topics = new Topics();

  @Option(
      names = "--exclude",
      split = ",",
      paramLabel = "GLOB",
      description = "Leave these topics where they are.")
  @Nullable List<String> exclude;

  @Option(
      names = "--share",
      paramLabel = "PERCENT",
      description =
          "Only this share of the topics' partitions, as in 5%%. It includes any smaller.")
  @Nullable String share;

  @Mixin final Limits limits = new Limits();

  @Option(
      names = "--copy-first",
      description =
          "Copy each partition's history before its writes change cluster. The default between regions, and with --link-rate.")
  boolean copyFirst;

  @Option(
      names = "--copy-after",
      description =
          "Move each partition's writes at once, and copy its history afterwards. The default otherwise.")
  boolean copyAfter;

  @Option(
      names = "--hold",
      description = "Keep the source's copies up to date until move release, to go back at once.")
  boolean hold;

  @Mixin final Accept accept = new Accept();

  public MoveRequest request() {
    if (share != null && !share.matches("([1-9][0-9]?|100)%?")) {
      throw new Failure("--share must be a whole percentage from 1% to 100%");
    }
    MoveLimits pace = limits.get();
    return new MoveRequest(
        from,
        to,
        topics.get(),
        names("--exclude", exclude),
        pace.handoffsPerSecond(),
        pace.copyBytesPerSecond(),
        share == null ? 0 : Integer.parseInt(share.replace("%", "")),
        copyFirst,
        hold,
        accept.get(),
        pace.maxWaitMs(),
        pace.linkBytesPerSecond(),
        copyAfter);
  }

  private static List<String> names(String option, @Nullable List<String> globs) {
    if (globs != null && (globs.isEmpty() || globs.stream().anyMatch(String::isBlank))) {
      throw new Failure(option + " has an empty name; leave it out to take everything");
    }
    return globs == null ? List.of() : globs;
  }
}
