package dev.baton.groups.request;

import dev.baton.groups.proto.Origin;
import java.net.InetAddress;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** What Kafka's coordinator may ask about a request. */
public record RequestContext(ClientCall call) implements AuthorizableRequestContext {
  /** For a request that the coordinator makes itself. */
  public static RequestContext internal(ApiMessage request) {
    var origin = Origin.newBuilder().setClientId("baton").setClientHost("0.0.0.0").build();
    return new RequestContext(new ClientCall(origin, request.highestSupportedVersion(), request));
  }

  @Override
  public String listenerName() {
    return securityProtocol().name;
  }

  @Override
  public SecurityProtocol securityProtocol() {
    return SecurityProtocol.PLAINTEXT;
  }

  @Override
  public KafkaPrincipal principal() {
    return KafkaPrincipal.ANONYMOUS;
  }

  @Override
  public InetAddress clientAddress() {
    String host = call.origin().getClientHost();
    try {
      return InetAddress.ofLiteral(host);
    } catch (IllegalArgumentException e) {
      // Such as an IPv6 scope that names another node's interface. It is only ever displayed.
      return InetAddress.ofLiteral("0.0.0.0");
    }
  }

  @Override
  public int requestType() {
    return call.request().apiKey();
  }

  @Override
  public int requestVersion() {
    return call.version();
  }

  @Override
  public String clientId() {
    return call.origin().getClientId();
  }

  @Override
  public int correlationId() {
    return 0;
  }
}
