package dev.baton.bench.light;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Finds a group's coordinator, and talks to it over a connection of its own. */
final class Coordinator {
  private final Client client;
  private final String group;
  private final boolean classic;
  private final Queue<Consumer<Connection>> waiting = new ArrayDeque<>();
  private @Nullable Connection connection;
  private boolean searching;
  private int failedSearches;

  /**
   * @param classic the classic consumer drops its connection to a former coordinator, with all that
   *     is in flight on it, and looks its coordinator up again even if it loses an idle connection
   */
  Coordinator(Client client, String group, boolean classic) {
    this.client = client;
    this.group = group;
    this.classic = classic;
  }

  /**
   * Sends a request once the coordinator is known. A lost connection is a {@code
   * NETWORK_EXCEPTION}.
   *
   * @param request is built only then, so that it is never out of date
   */
  <R extends ApiMessage> void call(
      Supplier<ApiMessage> request,
      Class<R> type,
      ToIntFunction<R> errorCode,
      Consumer<R> succeeded,
      Consumer<Errors> failed) {
    waiting.add(
        used ->
            used.send(
                request.get(),
                type,
                answer -> {
                  if (client.isClosed()) {
                    return;
                  }
                  Errors error =
                      answer == null
                          ? Errors.NETWORK_EXCEPTION
                          : Errors.forCode((short) errorCode.applyAsInt(answer));
                  if (answer != null && error == Errors.NONE) {
                    succeeded.accept(answer);
                  } else {
                    forgetIfGone(used, error);
                    failed.accept(error);
                  }
                }));
    resume();
  }

  void resume() {
    if (classic && connection != null && connection.hasFailed()) {
      connection = null;
    }
    if (waiting.isEmpty() || searching || client.isClosed()) {
      return;
    }
    Connection known = connection;
    if (known == null || known.isBackingOff()) {
      search(known == null ? 0 : Stock.RETRY_BACKOFF.backoff(0));
      return;
    }
    while (!waiting.isEmpty() && known.open()) {
      waiting.remove().accept(known);
    }
  }

  private void forgetIfGone(Connection used, Errors error) {
    boolean gone =
        switch (error) {
          case NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE, REQUEST_TIMED_OUT, NETWORK_EXCEPTION ->
              true;
          default -> false;
        };
    if (gone && used == connection) {
      connection = null;
      if (classic) {
        used.drop();
      }
    }
  }

  private void search(long afterMs) {
    connection = null;
    searching = true;
    var request = new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group));
    client.after(
        afterMs, () -> client.askAny(request, FindCoordinatorResponseData.class, this::found));
  }

  private void found(@Nullable FindCoordinatorResponseData answer) {
    var found = answer == null ? null : answer.coordinators().getFirst();
    Errors error = found == null ? Errors.NETWORK_EXCEPTION : Errors.forCode(found.errorCode());
    if (found == null || error != Errors.NONE) {
      if (!Stock.isRetriable(error)) {
        client.loop.recorder.error("find coordinator", group, error.exception());
      }
      search(Stock.RETRY_BACKOFF.backoff(failedSearches++));
      return;
    }
    searching = false;
    failedSearches = 0;
    // An id of its own keeps heartbeats and commits from waiting behind a fetch.
    int id = Integer.MAX_VALUE - found.nodeId();
    connection = client.connectionTo(new Node(id, found.host(), found.port()));
    if (!connection.open() && connection.isBackingOff()) {
      search(Stock.RETRY_BACKOFF.backoff(0));
    }
    resume();
  }
}
