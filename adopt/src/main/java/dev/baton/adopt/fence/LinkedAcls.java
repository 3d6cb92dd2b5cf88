package dev.baton.adopt.fence;

import static java.util.stream.Collectors.toCollection;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaLink;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Sender;
import dev.baton.core.model.AdoptedProperties;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.AclRecord;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.kafka.admin.Acls;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsRequest;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.JaasContext;

/** The real catalog and Kafka of an {@link AclFence}. */
final class LinkedAcls implements AclFence.Sides {
  private static final AclBindingFilter OF_TOPICS =
      new AclBindingFilter(
          new ResourcePatternFilter(ResourceType.TOPIC, null, PatternType.ANY),
          AccessControlEntryFilter.ANY);

  private final Broker broker;
  private final Adopter adopter;
  private final KafkaCluster kafka;
  private final KafkaRelay relay;
  private final KafkaLink link;
  private final Executor loop;
  private final Optional<String> principal;

  LinkedAcls(Broker broker, Adopter adopter, KafkaCluster kafka, KafkaRelay relay, Executor loop) {
    this.broker = broker;
    this.adopter = adopter;
    this.kafka = kafka;
    this.relay = relay;
    this.loop = loop;
    link = kafka.newLink("acls");
    principal = principalOf(kafka.settings().forBrokers());
  }

  /** Kafka tells no client who it is. Only a password's user name is sure to be the principal's. */
  static Optional<String> principalOf(Map<String, Object> properties) {
    var config = new AdminClientConfig(properties);
    String mechanism = config.getString(SaslConfigs.SASL_MECHANISM);
    boolean hasPassword =
        config
                .getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG)
                .regionMatches(true, 0, "SASL", 0, 4)
            && (mechanism.equals("PLAIN") || mechanism.startsWith("SCRAM-"));
    return Optional.ofNullable(properties.get(AdoptedProperties.PRINCIPAL))
        .map(it -> it.toString().strip())
        .or(
            () ->
                hasPassword
                    ? JaasContext.loadClientContext(config.values()).configurationEntries().stream()
                        .findFirst()
                        .flatMap(it -> Optional.ofNullable(it.getOptions().get("username")))
                        .map(it -> "User:" + it)
                    : Optional.empty())
        .filter(it -> it.startsWith("User:") && !it.equals(OriginalAcls.EVERYONE));
  }

  @Override
  public boolean isInCharge() {
    return adopter.isEnvoy()
        && kafka.problem().isEmpty()
        && Adoptions.isUnderWay(broker.catalog().adoptedKafka());
  }

  @Override
  public AclRecord record() {
    return broker.catalog().adoptedKafka().getAclRecord();
  }

  @Override
  public CompletableFuture<?> change(AclRecord.Change change) {
    var done = new CompletableFuture<Object>();
    adopter.change(
        AdoptionChange.newBuilder().setChangeAclRecord(change).build(),
        Replies.then(
            done::complete,
            it -> done.completeExceptionally(new KafkaException("the catalog does not answer"))));
    return done;
  }

  @Override
  public Set<String> topics() {
    var names = new HashSet<>(kafka.view().image().topics().topicsByName().keySet());
    kafka.view().polled().ifPresent(it -> names.addAll(it.unreadable().keySet()));
    broker.catalog().topics().forEach(it -> names.add(it.getName()));
    return names;
  }

  @Override
  public AclChanges.Login login() {
    return new AclChanges.Login(
        principal,
        OriginalAcls.allowsEveryone(
            broker.catalog().adoptedKafka().getPropertiesMap(), kafka.view()));
  }

  @Override
  public Object stamp() {
    return List.of(broker.catalog().version(), kafka.view().image().acls(), login());
  }

  @Override
  public CompletableFuture<List<Set<Acl>>> describe() {
    var answers = kafka.view().liveBrokers().stream().map(this::describeAt).toList();
    return onLoop(
        CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
            .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList()));
  }

  private CompletableFuture<Set<Acl>> describeAt(Node node) {
    return link.send(node, new DescribeAclsRequest.Builder(OF_TOPICS))
        .thenApply(
            response -> {
              var answer = (DescribeAclsResponse) response;
              check(answer.data().errorCode(), answer.data().errorMessage());
              return DescribeAclsResponse.aclBindings(answer.acls()).stream()
                  .map(Acls::of)
                  .collect(toCollection(LinkedHashSet::new));
            });
  }

  @Override
  public CompletableFuture<?> create(List<Acl> acls) {
    var request = new CreateAclsRequestData();
    acls.forEach(it -> request.creations().add(CreateAclsRequest.aclCreation(Acls.bindingOf(it))));
    return send(request)
        .thenAccept(
            answer ->
                ((CreateAclsResponseData) answer)
                    .results()
                    .forEach(it -> check(it.errorCode(), it.errorMessage())));
  }

  @Override
  public CompletableFuture<?> delete(List<Acl> acls) {
    var request = new DeleteAclsRequestData();
    acls.forEach(
        it ->
            request
                .filters()
                .add(DeleteAclsRequest.deleteAclsFilter(Acls.bindingOf(it).toFilter())));
    return send(request)
        .thenAccept(
            answer ->
                ((DeleteAclsResponseData) answer)
                    .filterResults()
                    .forEach(it -> check(it.errorCode(), it.errorMessage())));
  }

  private CompletableFuture<ApiMessage> send(ApiMessage request) {
    return onLoop(relay.send(request, request.highestSupportedVersion(), Sender.SELF));
  }

  private <T> CompletableFuture<T> onLoop(CompletableFuture<T> future) {
    return future.whenCompleteAsync((_, _) -> {}, loop);
  }

  private static void check(short code, String message) {
    if (code != Errors.NONE.code()) {
      throw Errors.forCode(code).exception(message);
    }
  }
}
