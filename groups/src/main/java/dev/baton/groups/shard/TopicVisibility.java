package dev.baton.groups.shard;

import dev.baton.core.api.Access;
import dev.baton.core.model.Rights;
import dev.baton.core.proto.Acl;
import dev.baton.groups.request.RequestContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.AclDeleteResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.server.authorizer.AuthorizerServerInfo;

/**
 * Tells Kafka's coordinator which of the topics that a member's regular expression finds that
 * member may know of. It asks nothing else: a request was authorized where it entered the realm.
 */
record TopicVisibility(Supplier<Access> access) implements Authorizer {
  @Override
  public List<AuthorizationResult> authorize(
      AuthorizableRequestContext context, List<Action> actions) {
    String user = ((RequestContext) context).call().origin().getUser();
    if (user.isEmpty()) {
      return actions.stream().map(_ -> AuthorizationResult.ALLOWED).toList();
    }
    Rights rights = access.get().rightsOf(user);
    return actions.stream()
        .map(action -> action.resourcePattern().name())
        .map(
            topic ->
                rights.allows(
                        Acl.Operation.DESCRIBE, Acl.Resource.TOPIC, topic, context.clientAddress())
                    ? AuthorizationResult.ALLOWED
                    : AuthorizationResult.DENIED)
        .toList();
  }

  @Override
  public Map<Endpoint, CompletionStage<Void>> start(AuthorizerServerInfo server) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<CompletionStage<AclCreateResult>> createAcls(
      AuthorizableRequestContext context, List<AclBinding> acls) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<CompletionStage<AclDeleteResult>> deleteAcls(
      AuthorizableRequestContext context, List<AclBindingFilter> filters) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Iterable<AclBinding> acls(AclBindingFilter filter) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void configure(Map<String, ?> configs) {}

  @Override
  public void close() {}
}
