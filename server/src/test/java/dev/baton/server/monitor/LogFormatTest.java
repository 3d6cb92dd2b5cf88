package dev.baton.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.joran.JoranConfigurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import ch.qos.logback.core.joran.spi.JoranException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  private static final String FORGED = "a\n2030-01-01 INFO forged\r\u0085\u2028\u001b[2J";

  @Test
  void aUsersTextInAMessageStaysOnItsLine() throws JoranException {
    assertThat(linesOf(FORGED, null)).singleElement().asString().matches("[ -~]+");
  }

  @Test
  void aUsersTextInAnExceptionStartsNoEntryOfItsOwn() throws JoranException {
    List<String> lines = linesOf("failed", new Exception(FORGED, new Exception(FORGED)));

    assertThat(lines.subList(1, lines.size()))
        .allMatch(line -> line.matches(" [\t -~]+"))
        .anyMatch(line -> line.contains("at dev.baton"));
  }

  private static List<String> linesOf(String message, @Nullable Throwable cause)
      throws JoranException {
    var context = new LoggerContext();
    var configurator = new JoranConfigurator();
    configurator.setContext(context);
    configurator.doConfigure(NodeLog.class.getResource("/logback.xml"));
    var root = context.getLogger("ROOT");
    var appender = (OutputStreamAppender<ILoggingEvent>) root.getAppender("stdout");
    var event = new LoggingEvent("", root, Level.WARN, message, cause, null);
    return new String(appender.getEncoder().encode(event), UTF_8).lines().toList();
  }
}
