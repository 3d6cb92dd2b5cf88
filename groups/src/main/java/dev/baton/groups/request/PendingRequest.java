package dev.baton.groups.request;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.Origin;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.AbstractRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request at its coordinator, and the way to answer it once. */
public final class PendingRequest {
  /** A coordinator, to the clients of its own node. */
  public interface Handler {
    Term term();

    void handle(PendingRequest pending);
  }

  /** Who waits for the answer on the coordinator's own node. */
  public interface Caller {
    /** Whether the connection has no other request behind this one. */
    boolean isAlone();

    /** Gives the response, and the moment of a refusal if some of the request may have been old. */
    void answered(ApiMessage response, @Nullable Token refusedAsLate);

    /** Nothing was done. The request may come again if its client still waits after this token. */
    void doubted(Token now);

    /** The answer is larger than the origin has room for. */
    void tooLarge();

    void failed(Status status);
  }

  /** The reason that tells this refusal from others. */
  public static final String TOO_LARGE = "The answer is too large.";

  /** For an origin that does not say. */
  private static final int DEFAULT_ANSWER_BYTES = 32 << 20;

  /** A caller on another node. Each answer tells it how far the tokens have come. */
  private record Remote(Supplier<Token> tokens, Consumer<Reply> done) {}

  private static final Logger LOG = LoggerFactory.getLogger(PendingRequest.class);

  private final ClientCall call;
  private final @Nullable Caller caller;
  private final @Nullable Remote remote;
  private @Nullable AbstractRequest request;
  private @Nullable Token refusedAsLate;

  private PendingRequest(
      ClientCall call,
      @Nullable AbstractRequest request,
      @Nullable Caller caller,
      @Nullable Remote remote) {
    this.call = call;
    this.request = request;
    this.caller = caller;
    this.remote = remote;
  }

  public static PendingRequest forwarded(
      GroupCall wire, Supplier<Token> tokens, Consumer<Reply> done) {
    short version = (short) wire.getApiVersion();
    var request = ClientCall.parse(ApiKeys.forId(wire.getApiKey()), version, wire.getRequest());
    return new PendingRequest(
        new ClientCall(wire.getOrigin(), version, request.data()),
        request,
        null,
        new Remote(tokens, done));
  }

  public static PendingRequest local(ClientCall call, Caller caller) {
    if (call.isRoutine()) {
      return new PendingRequest(call, null, caller, null);
    }
    AbstractRequest request = call.wrap();
    return new PendingRequest(call.with(request.data()), request, caller, null);
  }

  /** Whether it came straight from a client of this process, so that its origin's times hold. */
  public boolean isLocal() {
    return caller != null;
  }

  public ClientCall call() {
    return call;
  }

  public AbstractRequest request() {
    if (request == null) {
      request = call.wrap();
    }
    return request;
  }

  /**
   * Notes that the request, or some of it, may be an old one from an abandoned connection.
   *
   * @return what makes a client that is alive try again in the right place
   */
  public Errors refuseAsLate(Token now) {
    refusedAsLate = now;
    return (caller != null ? caller.isAlone() : origin().getRetriesInPlace())
        ? Errors.COORDINATOR_LOAD_IN_PROGRESS
        : Errors.NOT_COORDINATOR;
  }

  /** For a request that may be old, if its origin can confirm that it is not. */
  public void doubt(Token now) {
    if (caller != null) {
      caller.doubted(now);
    } else {
      var reply = Reply.newBuilder().setStatus(Status.OVERLOADED).setRefusedAsLate(true);
      reply.getCommitBuilder().setToken(now);
      requireNonNull(remote).done().accept(reply.build());
    }
  }

  public int answerLimitBytes() {
    int limit = origin().getAnswerLimitBytes();
    return limit == 0 ? DEFAULT_ANSWER_BYTES : limit;
  }

  public boolean hasRoomFor(ApiMessage response) {
    try {
      return response.size(new ObjectSerializationCache(), version()) <= answerLimitBytes();
    } catch (RuntimeException unwritable) {
      // It is answered with a small error.
      return true;
    }
  }

  public void refuseAsTooLarge() {
    if (caller != null) {
      caller.tooLarge();
    } else {
      requireNonNull(remote).done().accept(Replies.refused(TOO_LARGE));
    }
  }

  public RequestContext context() {
    return new RequestContext(call);
  }

  public Origin origin() {
    return call.origin();
  }

  public short version() {
    return call.version();
  }

  public void answer(ApiMessage response) {
    if (caller != null) {
      // Kafka's other responses may share parts with its state, or not fit the wire.
      caller.answered(
          call.isRoutine() ? response : call.decodeResponse(encode(response)), refusedAsLate);
    } else {
      requireNonNull(remote).done().accept(replyWith(response).build());
    }
  }

  private Reply.Builder replyWith(ApiMessage response) {
    var reply =
        Reply.newBuilder().setGroup(encode(response)).setRefusedAsLate(refusedAsLate != null);
    reply.getCommitBuilder().setToken(requireNonNull(remote).tokens().get());
    return reply;
  }

  public ApiMessage failure(ApiException cause) {
    ApiMessage response = request().getErrorResponse(cause).data();
    if (response instanceof ConsumerGroupHeartbeatResponseData beat) {
      // Kafka's messages quote ids, which may be as long as a string can be.
      beat.setErrorMessage("%.1000s".formatted(cause.getMessage()));
    }
    return response;
  }

  /**
   * Gives the request up, since this term cannot vouch for an answer. A commit is handed back only
   * before any of it has been sent to a partition, and so goes straight to the next coordinator.
   */
  public void handBack() {
    boolean untouched = call.key() == ApiKeys.OFFSET_COMMIT;
    fail(untouched ? Status.NO_LEADER : Status.OUTCOME_UNKNOWN);
  }

  /** Has the client try again, since something that the answer depends on is unavailable. */
  public void tryLater() {
    fail(Status.OVERLOADED);
  }

  /** With {@code NO_LEADER}, the request goes on to the next coordinator. */
  public void fail(Status status) {
    if (caller != null) {
      caller.failed(status);
    } else {
      requireNonNull(remote).done().accept(Replies.of(status));
    }
  }

  private ByteString encode(ApiMessage response) {
    try {
      return call.encode(response);
    } catch (RuntimeException e) {
      // Clients can cause this, as with a group id that makes an error message too long.
      LOG.warn("Cannot encode the response to {} v{}: {}", call.key(), version(), e.getMessage());
      return call.encode(failure(Errors.UNKNOWN_SERVER_ERROR.exception()));
    }
  }
}
