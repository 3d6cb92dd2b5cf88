package dev.baton.cli.command.realm;

import dev.baton.cli.console.Failure;
import dev.baton.cli.console.ProgressDisplay;
import dev.baton.cli.operate.InspectionPages;
import dev.baton.cli.operate.InspectionReport;
import dev.baton.cli.operate.InspectionText;
import dev.baton.cli.option.MoveOptions;
import dev.baton.cli.option.Size;
import dev.baton.core.api.Inspection;
import dev.baton.server.AdminException;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Inspects partitions, prints what was found, and fails unless all of them are intact. */
public abstract class InspectionCommand extends RealmCommand {
  @Mixin final MoveOptions.Topics topics = new MoveOptions.Topics();

  @Option(
      names = "--read-rate",
      paramLabel = "SIZE",
      description =
          "The most that each node reads in a second. Default: what live writes allow, up to 1GB.")
  @Nullable Size readRate;

  @Option(
      names = "--resume",
      paramLabel = "FILE",
      description = "Keep the progress in this file, and go on from there if it exists.")
  @Nullable Path resume;

  abstract Inspection.Depth depth();

  abstract String text(InspectionReport report);

  @Override
  public Integer call() throws IOException, InterruptedException, AdminException {
    if (readRate != null && readRate.bytes() < 1) {
      throw new Failure("--read-rate must be more than zero");
    }
    var terms = new InspectionPages.Terms(depth(), topics.get());
    InspectionPages pages =
        resume == null ? InspectionPages.inMemory(terms) : InspectionPages.keptIn(resume, terms);
    InspectionReport report;
    // Standard output may be on its way to a file that others will read.
    try (var progress = new ProgressDisplay(output.errors())) {
      report =
          InspectionReport.collect(
              target.connect(), pages, readRate == null ? 0 : readRate.bytes(), progress::show);
    }
    output.print(report, output.json ? "" : text(report));
    pages.deleteFile();
    if (report.verdict() != Inspection.Verdict.INTACT) {
      throw new Failure(InspectionText.verdicts(report));
    }
    if (!report.stranded().isEmpty()) {
      throw new Failure(report.stranded().getFirst());
    }
    return ExitCode.OK;
  }

  @Command(
      name = "report",
      description = "Account for every partition that has moved: what left, and what arrived.")
  static final class Report extends InspectionCommand {
    @Option(
        names = "--quick",
        description = "Read no records, and rely on the checks made before each release.")
    boolean quick;

    @Option(names = "--summary", description = "Print only the totals, and what is amiss.")
    boolean summary;

    @Override
    Inspection.Depth depth() {
      return quick ? Inspection.Depth.QUICK : Inspection.Depth.MOVED;
    }

    @Override
    String text(InspectionReport report) {
      return InspectionText.report(report, !summary);
    }
  }

  @Command(
      name = "verify",
      description = "Read back every stored record on every member, and check its digest.")
  public static final class Verify extends InspectionCommand {
    @Override
    Inspection.Depth depth() {
      return Inspection.Depth.ALL;
    }

    @Override
    String text(InspectionReport report) {
      return InspectionText.verification(report);
    }
  }
}
