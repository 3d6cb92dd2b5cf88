package dev.baton.kafka.wire;

import dev.baton.kafka.memory.Limits;
import dev.baton.kafka.socket.ClientStream;
import dev.baton.kafka.wire.Admission.Kind;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** A connection's requests in flight, whose answers it writes in the order in which they began. */
final class AnswerQueue {
  private final Connection connection;
  private final ClientStream socket;
  private final ClientLoop loop;
  private final ConnectionBudget budget;
  private final Runnable resumeAnswers;

  /** The ends of the list of requests in flight. */
  private @Nullable Exchange oldest;

  private @Nullable Exchange newest;

  /** The oldest request's answer, while it waits for the node to have room for it. */
  private @Nullable Response heldAnswer;

  /** So many bytes of the next answer have been sent, and its request has yet to come. */
  private int prompts;

  AnswerQueue(
      Connection connection, ClientStream socket, ClientLoop loop, ConnectionBudget budget) {
    this.connection = connection;
    this.socket = socket;
    this.loop = loop;
    this.budget = budget;
    this.resumeAnswers = connection::writeAnswers;
  }

  boolean isEmpty() {
    return oldest == null;
  }

  /** Or {@link Exchange#NO_WRITE}. */
  long oldestWriteSinceMs() {
    Exchange each = oldest;
    while (each != null && each.waitingSinceMs == Exchange.NO_WRITE) {
      each = each.next;
    }
    return each == null ? Exchange.NO_WRITE : each.waitingSinceMs;
  }

  void add(Exchange exchange) {
    if (newest == null) {
      oldest = exchange;
      exchange.becomeNextToBeAnswered();
    } else {
      newest.next = exchange;
    }
    newest = exchange;
  }

  /** Writes every answer whose turn has come, with one flush. False if there was none. */
  boolean writeFinished() {
    if (oldest == null || !oldest.isFinished()) {
      return false;
    }
    while (oldest != null && oldest.isFinished() && write(oldest)) {
      Exchange exchange = oldest;
      oldest = exchange.next;
      exchange.next = null;
      newest = oldest == null ? null : newest;
      if (oldest != null) {
        oldest.becomeNextToBeAnswered();
      }
      if (exchange.waitingSinceMs != Exchange.NO_WRITE) {
        connection.writes().onAnswered(exchange);
      }
      budget.answered(exchange);
      budget.release(exchange.requestBytes);
      if (exchange.writingWork > 0) {
        loop.admission().answered(exchange.writingWork, Kind.of(exchange.header().apiKey().id));
      }
      if (exchange.response() instanceof Response own) {
        own.release();
      }
    }
    socket.flush();
    return true;
  }

  /** An answer that waits for room is let go, once the connection takes no more. */
  void stopWaiting() {
    if (heldAnswer != null) {
      loop.toSockets().execute(resumeAnswers);
    }
  }

  /** See {@link Client#promptIfQuiet}. */
  void prompt(int earlierPrompts) {
    if (prompts == earlierPrompts) {
      prompts++;
      sendByteAhead();
    }
  }

  int takePrompts() {
    int taken = prompts;
    prompts = 0;
    return taken;
  }

  /** Sends its first byte ahead, in its turn. Returns whether the kernel has that by now. */
  boolean begin(Exchange exchange) {
    if (exchange.isNextToBeAnswered() && !exchange.isFinished() && exchange.bytesSentAhead == 0) {
      exchange.bytesSentAhead = 1;
      sendByteAhead();
    }
    return exchange.bytesSentAhead > 0 && socket.unsentBytes() == 0;
  }

  /**
   * An answer begins with its size, whose first byte is zero below 16 MiB, and its second below 64
   * KiB.
   */
  private void sendByteAhead() {
    socket.outgoing(1).put((byte) 0);
    socket.flush();
  }

  /** False if the answer must wait, as clients have too much unread. It is then tried again. */
  private boolean write(Exchange exchange) {
    Object response = exchange.response();
    Response layout = heldAnswer;
    heldAnswer = null;
    if (response != null && connection.takesAnswers()) {
      try {
        if (layout == null) {
          layout = RequestCodec.layOut(exchange.header(), exchange.layOut(response));
        }
        int bytes = RequestCodec.maxBytes(layout);
        boolean large = bytes > Limits.SMALL_ANSWER_BYTES;
        if (large && (loop.room().unsent.isFull() || !loop.forAnswerRoom().claimFront())) {
          heldAnswer = layout;
          loop.forAnswerRoom().join(resumeAnswers);
          return false;
        }
        Throttle throttle = connection.throttle();
        if (throttle == null) {
          encode(exchange, layout, bytes);
        } else {
          throttle.answer(exchange, layout, throttled -> encode(exchange, throttled, bytes));
        }
        count(exchange.header(), response);
        if (large) {
          socket.flush();
          connection.countUnsent();
        }
      } catch (RuntimeException | Error e) {
        connection.drop(
            "cannot encode the answer to " + exchange.header().apiKey().name + ": " + e);
      }
    } else if (exchange.bytesSentAhead > 0 && connection.takesAnswers()) {
      connection.closeNow();
    }
    loop.forAnswerRoom().leave(resumeAnswers);
    return true;
  }

  private void encode(Exchange exchange, Response layout, int maxBytes) {
    if (exchange.bytesSentAhead > 0) {
      RequestCodec.encodeRest(
          exchange.header(), layout, exchange.bytesSentAhead, socket.outgoing(maxBytes));
    } else {
      RequestCodec.encode(exchange.header(), layout, socket.outgoing(maxBytes));
    }
  }

  private void count(Header request, Object response) {
    if (response instanceof Response own) {
      own.reportTo(loop.counters());
    } else {
      loop.counters().noteErrorsIn((ApiMessage) response);
    }
    loop.counters().countAnswer(request.apiKey());
  }
}
