package dev.baton.kafka.admin;

import dev.baton.core.api.Broker;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.CreateAclsResponseData.AclCreationResult;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsResponseData.DeleteAclsFilterResult;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.requests.DeleteAclsResponse;
import org.apache.kafka.common.requests.DescribeAclsResponse;

/** DescribeAcls, CreateAcls and DeleteAcls. One request's changes commit together. */
public final class AclsApi {
  /** Bounds the time for which one DeleteAcls holds its loop. */
  private static final long MAX_COMPARISONS = 2_000_000;

  private final Mirror mirror;
  private final AccessChanges changes;

  public AclsApi(Mirror mirror) {
    this.mirror = mirror;
    this.changes = new AccessChanges(mirror);
  }

  public void describe(Exchange exchange, DescribeAclsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    List<AclBinding> found = new ArrayList<>();
    ApiError error =
        changes.attempt(
            exchange,
            () -> bindings().stream().filter(Acls.filterOf(request)::matches).forEach(found::add));
    if (found.stream().anyMatch(it -> it.entry().permissionType() == AclPermissionType.DENY)) {
      // Kafka's tool takes a listed ACL for made, and does not repeat its creation.
      mirror.<Reply>ask(
          Broker::bindDenials,
          reply -> exchange.answer(description(found, AccessChanges.errorOf(reply))));
    } else {
      exchange.answer(description(found, error));
    }
  }

  private static DescribeAclsResponseData description(List<AclBinding> found, ApiError error) {
    return new DescribeAclsResponseData()
        .setResources(DescribeAclsResponse.aclsResources(error.isSuccess() ? found : List.of()))
        .setErrorCode(error.error().code())
        .setErrorMessage(error.message());
  }

  public void create(Exchange exchange, CreateAclsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var change = AccessChange.newBuilder();
    List<ApiError> checks =
        request.creations().stream()
            .map(asked -> changes.attempt(exchange, () -> change.addAddAcls(Acls.checked(asked))))
            .toList();
    changes.commit(
        exchange,
        change.build(),
        checks,
        outcomes ->
            new CreateAclsResponseData()
                .setResults(
                    outcomes.stream()
                        .map(
                            error ->
                                new AclCreationResult()
                                    .setErrorCode(error.error().code())
                                    .setErrorMessage(error.message()))
                        .toList()));
  }

  public void delete(Exchange exchange, DeleteAclsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    List<AclBinding> all = bindings();
    boolean tooMany = (long) all.size() * request.filters().size() > MAX_COMPARISONS;
    var change = AccessChange.newBuilder();
    var bytes = new AtomicInteger();
    var response = new DeleteAclsResponseData();
    List<ApiError> checks = new ArrayList<>();
    for (var asked : request.filters()) {
      var result = new DeleteAclsFilterResult();
      response.filterResults().add(result);
      Runnable match =
          () -> {
            AclBindingFilter filter = Acls.filterOf(asked);
            if (tooMany) {
              throw new IllegalArgumentException(
                  "send at most " + MAX_COMPARISONS / all.size() + " filters in one request");
            }
            for (AclBinding found : all) {
              // Past the limit the whole change is refused, so the rest need not be built.
              if (bytes.get() <= AccessChanges.MAX_CHANGE_BYTES && filter.matches(found)) {
                Acl acl = Acls.of(found);
                bytes.addAndGet(acl.getSerializedSize());
                change.addRemoveAcls(acl);
                result.matchingAcls().add(DeleteAclsResponse.matchingAcl(found, ApiError.NONE));
              }
            }
            keepOutLateAdditions(filter, result.matchingAcls().isEmpty(), change);
          };
      checks.add(changes.attempt(exchange, match));
    }
    changes.commit(exchange, change.build(), checks, outcomes -> withErrors(response, outcomes));
  }

  /** An ACL whose creation has timed out may still be on its way, and must not follow this. */
  private static void keepOutLateAdditions(
      AclBindingFilter filter, boolean foundNone, AccessChange.Builder change) {
    if (foundNone || !filter.matchesAtMostOne()) {
      change.addSweptPrincipals(Objects.requireNonNullElse(filter.entryFilter().principal(), ""));
    }
  }

  private static DeleteAclsResponseData withErrors(
      DeleteAclsResponseData response, List<ApiError> outcomes) {
    for (int i = 0; i < outcomes.size(); i++) {
      ApiError error = outcomes.get(i);
      DeleteAclsFilterResult result = response.filterResults().get(i);
      result.setErrorCode(error.error().code()).setErrorMessage(error.message());
      if (error.isFailure()) {
        result.matchingAcls().clear();
      }
    }
    return response;
  }

  private List<AclBinding> bindings() {
    return mirror.catalog().access().acls().stream().map(Acls::bindingOf).toList();
  }
}
