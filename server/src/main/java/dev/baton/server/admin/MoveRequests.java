package dev.baton.server.admin;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.Operator.AbandonRequest;
import dev.baton.core.api.Operator.MoveLimits;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.RecoverRequest;
import dev.baton.core.api.Operator.Risk;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Reads the bodies of the requests about moves. */
final class MoveRequests {
  private static final String HANDOFFS = "handoffsPerSecond";
  private static final String COPY_BYTES = "copyBytesPerSecond";
  private static final String LINK_BYTES = "linkBytesPerSecond";
  private static final String MAX_WAIT = "maxWaitMs";

  private MoveRequests() {}

  static MoveRequest move(byte[] body) {
    var fields =
        new RequestFields(
            body,
            "from",
            "to",
            "topics",
            "exclude",
            "percent",
            HANDOFFS,
            COPY_BYTES,
            MAX_WAIT,
            LINK_BYTES,
            "copyFirst",
            "copyAfter",
            "hold",
            "accept");
    return new MoveRequest(
        fields.name("from"),
        fields.name("to"),
        fields.names("topics"),
        fields.names("exclude"),
        (int) fields.count(HANDOFFS, Integer.MAX_VALUE),
        fields.count(COPY_BYTES, Long.MAX_VALUE),
        (int) fields.count("percent", 100),
        fields.flag("copyFirst"),
        fields.flag("hold"),
        risks(fields),
        (int) fields.count(MAX_WAIT, Integer.MAX_VALUE),
        fields.count(LINK_BYTES, Long.MAX_VALUE),
        fields.flag("copyAfter"));
  }

  /** The body may be left out. */
  static List<Risk> acceptance(byte[] body) {
    return body.length == 0 ? List.of() : risks(new RequestFields(body, "accept"));
  }

  static Bodies.Retire retirement(byte[] body) {
    var fields = new RequestFields(body, "cluster", "accept");
    return new Bodies.Retire(fields.name("cluster"), risks(fields));
  }

  static MoveLimits limits(byte[] body) {
    var fields = new RequestFields(body, HANDOFFS, COPY_BYTES, MAX_WAIT, LINK_BYTES);
    return new MoveLimits(
        (int) fields.count(HANDOFFS, Integer.MAX_VALUE),
        fields.count(COPY_BYTES, Long.MAX_VALUE),
        (int) fields.count(MAX_WAIT, Integer.MAX_VALUE),
        fields.count(LINK_BYTES, Long.MAX_VALUE));
  }

  static AbandonRequest abandonment(byte[] body) {
    var fields = new RequestFields(body, "cluster", "acceptLoss", "stopped");
    return new AbandonRequest(
        fields.name("cluster"), fields.flag("acceptLoss"), fields.ids("stopped"));
  }

  static RecoverRequest recovery(byte[] body) {
    var fields = new RequestFields(body, "acceptLoss", "stopped");
    return new RecoverRequest(fields.flag("acceptLoss"), fields.ids("stopped"));
  }

  /** A viewer cannot load the disks beyond the default rate. */
  static Inspection.Request inspection(byte[] body, boolean byOperator) {
    var fields = new RequestFields(body, "run", "after", "depth", "topics", "bytesPerSecond");
    return new Inspection.Request(
        fields.count("run", Long.MAX_VALUE),
        fields.count("after", Long.MAX_VALUE),
        oneOf(Inspection.Depth.values(), "depth", fields.name("depth")),
        fields.names("topics"),
        Math.min(
            fields.count("bytesPerSecond", Long.MAX_VALUE),
            byOperator ? Long.MAX_VALUE : Inspection.DEFAULT_BYTES_PER_SECOND));
  }

  static List<Risk> risks(RequestFields fields) {
    return fields.names("accept").stream()
        .map(name -> oneOf(Risk.values(), "accept", name))
        .toList();
  }

  private static <T extends Enum<T>> T oneOf(T[] choices, String field, String name) {
    String rule = field + " takes only " + List.of(choices).toString().toLowerCase(Locale.ROOT);
    return Arrays.stream(choices)
        .filter(choice -> choice.name().equalsIgnoreCase(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException(rule));
  }
}
