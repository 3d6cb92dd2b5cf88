package dev.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.baton.server.admin.AdminRoute;
import dev.baton.server.admin.Bodies;
import dev.baton.server.admin.HttpCall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;

/** An admin port that gives a list of answers in turn, and then repeats the last. */
final class ScriptedNode implements AutoCloseable {
  record Answer(int code, Record body) {
    static final Answer DONE = new Answer(200, new Bodies.Outcome("OK", ""));

    static Answer notYet(String reason) {
      return new Answer(503, new Bodies.Outcome("NO_LEADER", reason));
    }

    static Answer refused(String reason) {
      return new Answer(409, new Bodies.Outcome("REFUSED", reason));
    }
  }

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);

  private final Set<AdminRoute> scripted = EnumSet.noneOf(AdminRoute.class);

  volatile boolean takesCensus = true;

  ScriptedNode() throws IOException {
    server.start();
    on(AdminRoute.READY, Answer.DONE);
  }

  String address() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  /** Replaces any earlier script. Returns a list that fills with the bodies of the requests. */
  List<String> on(AdminRoute route, Answer... answers) {
    List<String> requests = new CopyOnWriteArrayList<>();
    if (!scripted.add(route)) {
      server.removeContext(route.path);
    }
    server.createContext(
        route.path,
        exchange -> {
          requests.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          send(exchange, answers[Math.min(requests.size(), answers.length) - 1]);
        });
    return requests;
  }

  private void send(HttpExchange exchange, Answer answer) throws IOException {
    try (exchange) {
      byte[] body = Bodies.write(answer.body());
      if (takesCensus) {
        exchange.getResponseHeaders().set(HttpCall.CENSUS_HEADER, "1");
      }
      exchange.sendResponseHeaders(answer.code(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
