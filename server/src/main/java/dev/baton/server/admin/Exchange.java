package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Status;
import dev.baton.server.monitor.Document;
import dev.baton.server.net.Complaints;
import dev.baton.server.net.Secret;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection to the admin port, which carries one request and its answer. */
final class Exchange extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(AdminListener.class);
  private static final long CORE_TIMEOUT_SECONDS = 10;
  private static final String BEARER = "Bearer ";

  private final Secret secret;
  private final AdminApi api;
  private final Complaints complaints;
  private final String remoteHost;
  private boolean asked;

  Exchange(Secret secret, AdminApi api, Complaints complaints, String remoteHost) {
    this.secret = secret;
    this.api = api;
    this.complaints = complaints;
    this.remoteHost = remoteHost;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (asked) {
      return;
    }
    asked = true;
    Route route = Route.at(request.uri());
    if (request.decoderResult().isFailure()) {
      send(context, response(Answer.refusal(BAD_REQUEST, "this is not a valid HTTP request")));
    } else if ((route == null || route.needsSecret()) && !hasSecret(request)) {
      complaints.warn("Refused an admin request from " + remoteHost + ", which lacks the secret");
      var response = response(Answer.refusal(UNAUTHORIZED, "the secret is missing or wrong"));
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, BEARER.strip());
      send(context, response);
    } else if (route == null) {
      send(context, response(Answer.refusal(NOT_FOUND, "there is no such path")));
    } else if (!route.method.equals(request.method().name())) {
      var response = response(Answer.refusal(METHOD_NOT_ALLOWED, "use " + route.method));
      response.headers().set(HttpHeaderNames.ALLOW, route.method);
      send(context, response);
    } else {
      ask(context, route, ByteBufUtil.getBytes(request.content()));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof PrematureChannelClosureException)) {
      complaints.warn("An admin request from " + remoteHost + " failed: " + cause);
    }
    var _ = context.close();
  }

  void refuseOversized(ChannelHandlerContext context) {
    asked = true;
    String reason = "a body may have " + AdminListener.MAX_BODY_BYTES + " bytes at most";
    send(context, response(Answer.refusal(REQUEST_ENTITY_TOO_LARGE, reason)));
  }

  private boolean hasSecret(FullHttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(/* ignoreCase= */ true, 0, BEARER, 0, BEARER.length())
        && secret.matches(header.substring(BEARER.length()).strip());
  }

  private void ask(ChannelHandlerContext context, Route route, byte[] body) {
    Answer tooLate = Answer.of(Replies.of(Status.OUTCOME_UNKNOWN));
    try {
      var _ =
          api.ask(route, body)
              .completeOnTimeout(tooLate, CORE_TIMEOUT_SECONDS, SECONDS)
              .thenAcceptAsync(answer -> answered(context, route, answer), context.executor());
    } catch (IllegalArgumentException e) {
      send(context, response(Answer.refusal(BAD_REQUEST, String.valueOf(e.getMessage()))));
    }
  }

  private void answered(ChannelHandlerContext context, Route route, Answer answer) {
    if (route.isChange() && answer.code().equals(OK)) {
      LOG.info("Carried out {} for {}", route.path, remoteHost);
    }
    send(context, response(answer));
  }

  private static FullHttpResponse response(Answer answer) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, answer.code());
    response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    if (answer.body() instanceof Document document) {
      response.content().writeBytes(document.bytes());
      response
          .headers()
          .set(HttpHeaderNames.CONTENT_TYPE, document.contentType())
          .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, Document.SECURITY_POLICY)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, document.bytes().length);
    } else if (answer.body() != null) {
      response.content().writeBytes(Bodies.write(answer.body())).writeByte('\n');
      response
          .headers()
          .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    }
    return response;
  }

  private static void send(ChannelHandlerContext context, FullHttpResponse response) {
    context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
