package dev.baton.groups.request;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.Origin;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request at its coordinator, and the way to answer it once. */
public final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private final AbstractRequest request;
  private final ClientCall call;
  private final Consumer<Reply> done;

  public Exchange(GroupCall wire, Consumer<Reply> done) {
    short version = (short) wire.getApiVersion();
    this.request = ClientCall.parse(ApiKeys.forId(wire.getApiKey()), version, wire.getRequest());
    this.call = new ClientCall(wire.getOrigin(), version, request.data());
    this.done = done;
  }

  public AbstractRequest request() {
    return request;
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
    ByteString bytes;
    try {
      bytes = call.encode(response);
    } catch (RuntimeException e) {
      // Clients can cause this, as with a client id that makes a member id too long for the wire.
      LOG.warn("Cannot encode the response to {} v{}", call.key(), version(), e);
      bytes = call.encode(failure(Errors.UNKNOWN_SERVER_ERROR.exception()));
    }
    done.accept(Reply.newBuilder().setGroup(bytes).build());
  }

  public ApiMessage failure(ApiException cause) {
    ApiMessage response = request.getErrorResponse(cause).data();
    if (response instanceof ConsumerGroupHeartbeatResponseData beat) {
      beat.setErrorMessage(cause.getMessage());
    }
    return response;
  }

  /**
   * Gives the request up, since this term cannot vouch for an answer. A commit is handed back only
   * before any of it has been sent to a partition, and so goes straight to the next coordinator.
   */
  public void handBack() {
    boolean untouched = call.key() == ApiKeys.OFFSET_COMMIT;
    done.accept(Replies.of(untouched ? Status.NO_LEADER : Status.OUTCOME_UNKNOWN));
  }

  /** Has the client try again, since something that the answer depends on is unavailable. */
  public void tryLater() {
    done.accept(Replies.of(Status.OVERLOADED));
  }
}
