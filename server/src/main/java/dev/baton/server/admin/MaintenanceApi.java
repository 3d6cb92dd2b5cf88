package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.proto.Reply;
import java.util.List;
import java.util.function.Consumer;

/** Reads the requests that drain, remove and upgrade nodes. */
public final class MaintenanceApi {
  public record Nodes(List<Integer> nodes) {}

  public record Drain(List<Integer> nodes, List<Risk> accept) {}

  public record Decommission(List<Integer> nodes, String step, List<Risk> accept) {}

  public record Level(int level) {}

  public record Advance(String driver, boolean restarting) {}

  public record Halt(String driver, String reason) {}

  private static final int MAX_NODES = 1_000;
  private static final long DEFAULT_STEP_TIMEOUT_MS = 600_000;

  /** Text in these requests is kept in the catalog. */
  private static final int MAX_TEXT_CHARS = 1_000;

  private MaintenanceApi() {}

  /** A malformed body is refused here, with an {@link IllegalArgumentException}. */
  static Consumer<Consumer<Answer>> action(
      Maintenance core, AdminRoute route, byte[] body, boolean byOperator) {
    return switch (route) {
      case DRAIN -> {
        var fields = new RequestFields(body, "nodes", "accept");
        List<Integer> nodes = fields.ids("nodes", MAX_NODES);
        List<Risk> accept = MoveRequests.risks(fields);
        yield done -> core.drain(nodes, accept, reply(done));
      }
      case UNDRAIN -> {
        List<Integer> nodes = nodes(body);
        yield done -> core.undrain(nodes, reply(done));
      }
      case CHECK_STOP -> {
        List<Integer> nodes = nodes(body);
        yield byOperator
            ? done -> core.checkStop(nodes, report(done), reply(done))
            : done -> core.checkStopAsViewer(nodes, report(done), reply(done));
      }
      case DECOMMISSION -> {
        var fields = new RequestFields(body, "nodes", "step", "accept");
        List<Risk> accept = MoveRequests.risks(fields);
        List<Integer> nodes = fields.ids("nodes", MAX_NODES);
        yield switch (fields.text("step")) {
          case "" -> done -> core.decommission(nodes, accept, reply(done));
          case "begin" -> done -> core.beginDecommission(nodes, accept, reply(done));
          case "finish" -> done -> core.finishDecommission(nodes, reply(done));
          default -> throw new IllegalArgumentException("step must be begin or finish");
        };
      }
      case RAISE_LEVEL -> {
        int level = (int) new RequestFields(body, "level").count("level", Integer.MAX_VALUE);
        yield done -> core.raiseFeatureLevel(level, reply(done));
      }
      case START_UPGRADE -> {
        UpgradeRequest request = upgradeRequest(body);
        yield done -> core.startUpgrade(request, reply(done));
      }
      case ADVANCE_UPGRADE -> {
        var fields = new RequestFields(body, "driver", "restarting");
        var step = new Advance(fields.name("driver"), fields.flag("restarting"));
        yield done ->
            core.advanceUpgrade(step.driver(), step.restarting(), report(done), reply(done));
      }
      case HALT_UPGRADE -> {
        var fields = new RequestFields(body, "driver", "reason");
        var halt = new Halt(fields.name("driver"), brief(fields.name("reason")));
        yield done -> core.haltUpgrade(halt.driver(), halt.reason(), reply(done));
      }
      case CANCEL_UPGRADE -> done -> core.cancelUpgrade(reply(done));
      case UPGRADE_STATUS -> done -> core.upgradeStatus(report(done), reply(done));
      default -> throw new IllegalStateException(route + " is not about maintenance");
    };
  }

  private static List<Integer> nodes(byte[] body) {
    return new RequestFields(body, "nodes").ids("nodes", MAX_NODES);
  }

  private static UpgradeRequest upgradeRequest(byte[] body) {
    var fields =
        new RequestFields(body, "driver", "cluster", "build", "byZone", "stepTimeoutMs", "accept");
    long stepTimeoutMs = fields.count("stepTimeoutMs", Long.MAX_VALUE);
    return new UpgradeRequest(
        brief(fields.name("driver")),
        fields.name("cluster"),
        brief(fields.text("build")),
        fields.flag("byZone"),
        stepTimeoutMs == 0 ? DEFAULT_STEP_TIMEOUT_MS : stepTimeoutMs,
        MoveRequests.risks(fields));
  }

  private static String brief(String text) {
    if (text.length() > MAX_TEXT_CHARS || text.chars().anyMatch(Character::isISOControl)) {
      throw new IllegalArgumentException(
          "text must be one line of at most " + MAX_TEXT_CHARS + " characters");
    }
    return text;
  }

  private static Consumer<Reply> reply(Consumer<Answer> done) {
    return reply -> done.accept(Answer.of(reply));
  }

  private static <T extends Record> Consumer<T> report(Consumer<Answer> done) {
    return value -> done.accept(new Answer(OK, value));
  }
}
