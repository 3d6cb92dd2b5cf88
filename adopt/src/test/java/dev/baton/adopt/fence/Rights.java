package dev.baton.adopt.fence;

import dev.baton.core.model.AdoptedProperties;
import dev.baton.core.proto.Acl;
import dev.baton.kafka.admin.Acls;
import java.net.InetAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.internals.PluginMetricsImpl;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizationResult;

/** What Kafka's own authorizer lets some users do to some topics. */
final class Rights {
  static final String BATON = "baton";
  static final List<String> USERS = List.of(BATON, "ann", "bob");
  static final List<String> HOSTS = List.of("127.0.0.1", "127.0.0.2");

  private static final List<AclOperation> OPERATIONS =
      List.of(
          AclOperation.READ,
          AclOperation.WRITE,
          AclOperation.CREATE,
          AclOperation.DELETE,
          AclOperation.ALTER,
          AclOperation.DESCRIBE,
          AclOperation.DESCRIBE_CONFIGS,
          AclOperation.ALTER_CONFIGS);

  record Right(String user, String host, String topic, AclOperation operation) {
    boolean isDirectWrite() {
      return operation == AclOperation.WRITE && !user.equals(BATON);
    }
  }

  private Rights() {}

  static Set<Right> under(Collection<Acl> acls, boolean allowsEveryone, Set<String> topics) {
    var byId = new HashMap<Uuid, StandardAcl>();
    acls.forEach(
        it -> byId.put(new Uuid(1, byId.size()), StandardAcl.fromAclBinding(Acls.bindingOf(it))));
    var rights = new HashSet<Right>();
    try (var metrics = new Metrics()) {
      var authorizer = new StandardAuthorizer();
      authorizer.configure(Map.of(AdoptedProperties.ALLOW_EVERYONE, "" + allowsEveryone));
      authorizer.withPluginMetrics(new PluginMetricsImpl(metrics, Map.of()));
      authorizer.loadSnapshot(byId);
      authorizer.completeInitialLoad();
      for (String user : USERS) {
        for (String host : HOSTS) {
          topics.stream()
              .flatMap(topic -> OPERATIONS.stream().map(it -> new Right(user, host, topic, it)))
              .filter(it -> allows(authorizer, it))
              .forEach(rights::add);
        }
      }
    }
    return rights;
  }

  private static boolean allows(StandardAuthorizer authorizer, Right right) {
    var context =
        new RequestContext(
            new RequestHeader(ApiKeys.PRODUCE, (short) 9, "", 0),
            "",
            InetAddress.ofLiteral(right.host()),
            new KafkaPrincipal(KafkaPrincipal.USER_TYPE, right.user()),
            new ListenerName("L"),
            SecurityProtocol.SASL_PLAINTEXT,
            ClientInformation.EMPTY,
            false);
    var topic = new ResourcePattern(ResourceType.TOPIC, right.topic(), PatternType.LITERAL);
    return authorizer
            .authorize(context, List.of(new Action(right.operation(), topic, 1, false, false)))
            .getFirst()
        == AuthorizationResult.ALLOWED;
  }

  /** A name that ends in a dot is a prefix. */
  static Acl grant(String user, Acl.Operation operation, String name) {
    return Acl.newBuilder()
        .setPrincipal("User:" + user)
        .setHost("*")
        .setResource(Acl.Resource.TOPIC)
        .setName(name)
        .setPrefixed(name.endsWith("."))
        .setOperation(operation)
        .build();
  }
}
