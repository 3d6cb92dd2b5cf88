package dev.baton.server.admin;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.UNAUTHORIZED;

import dev.baton.core.api.Sender;
import dev.baton.server.monitor.Document;
import dev.baton.server.net.RateLimitedLog;
import dev.baton.server.security.Caller;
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
import java.util.Optional;
import java.util.function.LongConsumer;

/** One connection to the admin port, which carries one request and its answer. */
final class AdminConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final String BEARER = "Bearer ";

  private final AdminGate gate;
  private final RateLimitedLog warnings;
  private final String remoteHost;
  private final Sender sender;
  private final FirstByte firstByte;
  private final LongConsumer prolong;
  private boolean asked;

  AdminConnection(
      AdminGate gate,
      RateLimitedLog warnings,
      String remoteHost,
      Sender sender,
      FirstByte firstByte,
      LongConsumer prolong) {
    this.prolong = prolong;
    this.firstByte = firstByte;
    this.sender = sender;
    this.gate = gate;
    this.warnings = warnings;
    this.remoteHost = remoteHost;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    if (asked) {
      return;
    }
    asked = true;
    AdminRoute route = AdminRoute.at(request.uri());
    Optional<Caller> caller = bearerToken(request).flatMap(gate::holderOf);
    if (request.decoderResult().isFailure()) {
      send(context, response(Answer.refusal(BAD_REQUEST, "this is not a valid HTTP request")));
    } else if ((route == null || route.needsSecret()) && caller.isEmpty()) {
      warnings.warn("Refused an admin request from " + remoteHost + ", which has no known secret");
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
      if (route.extraMs() > 0) {
        prolong.accept(route.extraMs());
      }
      byte[] body = ByteBufUtil.getBytes(request.content());
      Runnable ask =
          () -> {
            var _ =
                gate.ask(caller, remoteHost, sender, route, body)
                    .thenAcceptAsync(answer -> send(context, response(answer)), context.executor());
          };
      if (route.isChange()) {
        firstByte.probe(context, ask);
      } else {
        ask.run();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException || cause instanceof PrematureChannelClosureException)) {
      warnings.warn("An admin request from " + remoteHost + " failed: " + cause);
    }
    var _ = context.close();
  }

  void refuseOversized(ChannelHandlerContext context) {
    asked = true;
    String reason = "a body may have " + AdminListener.MAX_BODY_BYTES + " bytes at most";
    send(context, response(Answer.refusal(REQUEST_ENTITY_TOO_LARGE, reason)));
  }

  private static Optional<String> bearerToken(FullHttpRequest request) {
    String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
    return header.regionMatches(/* ignoreCase= */ true, 0, BEARER, 0, BEARER.length())
        ? Optional.of(header.substring(BEARER.length()).strip())
        : Optional.empty();
  }

  private static FullHttpResponse response(Answer answer) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, answer.code());
    response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    response.headers().set(HttpCall.CENSUS_HEADER, "1");
    response.headers().set(WallClock.HEADER, System.currentTimeMillis());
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
