package dev.baton.adopt.fence;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.baton.core.proto.Acl;
import dev.baton.core.proto.AclRecord;
import dev.baton.kafka.admin.Acls;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.requests.DeleteAclsResponse;

/**
 * Relays a client's changes of ACLs. Those that meet the fence change nothing on Kafka, so only the
 * record can keep them (W8). Any thread may call it. {@code onKafka} gives Kafka's answer.
 */
public final class AclRequests {
  /** Each is lost only to a round of the fence. */
  private static final int MAX_TRIES = 10;

  private final AclFence.Sides sides;
  private final Executor loop;

  AclRequests(AclFence.Sides sides, Executor loop) {
    this.sides = sides;
    this.loop = loop;
  }

  /** An ACL that the fence has added becomes the operator's, before the fence can delete it. */
  public CompletableFuture<ApiMessage> create(
      CreateAclsRequestData request, Supplier<CompletableFuture<ApiMessage>> onKafka) {
    var asked = Set.copyOf(request.creations());
    return CompletableFuture.supplyAsync(sides::record, loop)
        .thenComposeAsync(
            record -> {
              List<Acl> claimed =
                  record.getAddedList().stream()
                      .filter(
                          it -> asked.contains(CreateAclsRequest.aclCreation(Acls.bindingOf(it))))
                      .toList();
              return strike(AclRecord.newBuilder().addAllAdded(claimed).build(), MAX_TRIES);
            },
            loop)
        .thenCompose(_ -> onKafka.get());
  }

  /** A grant that the fence has set aside is revoked, once Kafka has none to set aside anew. */
  public CompletableFuture<ApiMessage> delete(
      DeleteAclsRequestData request, Supplier<CompletableFuture<ApiMessage>> onKafka) {
    return onKafka
        .get()
        .thenComposeAsync(
            answer ->
                strike(revokedBy(request, (DeleteAclsResponseData) answer), MAX_TRIES)
                    .thenApply(_ -> answer),
            loop);
  }

  /** It also adds them to the answer. */
  private AclRecord revokedBy(DeleteAclsRequestData request, DeleteAclsResponseData answer) {
    AclRecord.Builder revoked = AclRecord.newBuilder();
    for (int i = 0; i < answer.filterResults().size(); i++) {
      var result = answer.filterResults().get(i);
      if (result.errorCode() != Errors.NONE.code()) {
        continue;
      }
      var filter = Acls.filterOf(request.filters().get(i));
      for (Acl grant : sides.record().getSetAsideList()) {
        if (filter.matches(Acls.bindingOf(grant))) {
          revoked.addSetAside(grant);
          if (result.matchingAcls().stream()
              .noneMatch(it -> DeleteAclsResponse.aclBinding(it).equals(Acls.bindingOf(grant)))) {
            result.matchingAcls().add(matching(grant));
          }
        }
      }
    }
    return revoked.build();
  }

  private static DeleteAclsResponseData.DeleteAclsMatchingAcl matching(Acl grant) {
    return DeleteAclsResponse.matchingAcl(Acls.bindingOf(grant), ApiError.NONE);
  }

  private CompletableFuture<?> strike(AclRecord entries, int tries) {
    AclRecord record = sides.record();
    if (entries.getAddedList().stream().noneMatch(record.getAddedList()::contains)
        && entries.getSetAsideList().stream().noneMatch(record.getSetAsideList()::contains)) {
      return completedFuture(null);
    } else if (tries == 0) {
      return failedFuture(new KafkaException("the fence is changing the same ACLs"));
    }
    var change = AclRecord.Change.newBuilder().setSeenVersion(record.getVersion());
    return sides
        .change(change.setStrike(entries).build())
        .thenCompose(_ -> strike(entries, tries - 1));
  }
}
