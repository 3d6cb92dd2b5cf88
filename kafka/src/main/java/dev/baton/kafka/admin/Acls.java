package dev.baton.kafka.admin;

import dev.baton.core.model.HostPattern;
import dev.baton.core.proto.Acl;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.requests.CreateAclsRequest;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourcePatternFilter;
import org.apache.kafka.common.resource.ResourceType;

/** ACLs in Kafka's form and in the catalog's. Bad input is an {@link IllegalArgumentException}. */
public final class Acls {
  private static final String NAME = "\\P{Cntrl}{1,255}";

  private Acls() {}

  static Acl checked(AclCreation asked) {
    AclBinding binding = CreateAclsRequest.aclBinding(asked);
    require(!binding.isUnknown(), "the ACL has an unknown type, operation or permission");
    require(asked.resourceName().matches(NAME), "a resource's name has 1 to 255 characters");
    require(asked.principal().matches("\\w{1,32}:" + NAME), "a principal has the form User:NAME");
    require(
        binding.pattern().resourceType() != ResourceType.CLUSTER
            || asked.resourceName().equals(Resource.CLUSTER_NAME),
        "the cluster's only name is " + Resource.CLUSTER_NAME);
    // Kafka takes a host's name and never matches it, so that a denial would silently do nothing.
    var _ = HostPattern.parse(asked.host());
    return of(binding);
  }

  public static Acl of(AclBinding binding) {
    ResourcePattern pattern = binding.pattern();
    AccessControlEntry entry = binding.entry();
    return Acl.newBuilder()
        .setPrincipal(entry.principal())
        .setHost(entry.host())
        .setResourceValue(pattern.resourceType().code())
        .setName(pattern.name())
        .setPrefixed(pattern.patternType() == PatternType.PREFIXED)
        .setOperationValue(entry.operation().code())
        .setDeny(entry.permissionType() == AclPermissionType.DENY)
        .build();
  }

  public static AclBinding bindingOf(Acl acl) {
    return new AclBinding(
        new ResourcePattern(
            ResourceType.fromCode((byte) acl.getResourceValue()),
            acl.getName(),
            acl.getPrefixed() ? PatternType.PREFIXED : PatternType.LITERAL),
        new AccessControlEntry(
            acl.getPrincipal(),
            acl.getHost(),
            AclOperation.fromCode((byte) acl.getOperationValue()),
            acl.getDeny() ? AclPermissionType.DENY : AclPermissionType.ALLOW));
  }

  static AclBindingFilter filterOf(DescribeAclsRequestData asked) {
    return filterOf(
        new DeleteAclsFilter()
            .setResourceTypeFilter(asked.resourceTypeFilter())
            .setResourceNameFilter(asked.resourceNameFilter())
            .setPatternTypeFilter(asked.patternTypeFilter())
            .setPrincipalFilter(asked.principalFilter())
            .setHostFilter(asked.hostFilter())
            .setOperation(asked.operation())
            .setPermissionType(asked.permissionType()));
  }

  public static AclBindingFilter filterOf(DeleteAclsFilter asked) {
    var filter =
        new AclBindingFilter(
            new ResourcePatternFilter(
                ResourceType.fromCode(asked.resourceTypeFilter()),
                asked.resourceNameFilter(),
                PatternType.fromCode(asked.patternTypeFilter())),
            new AccessControlEntryFilter(
                asked.principalFilter(),
                asked.hostFilter(),
                AclOperation.fromCode(asked.operation()),
                AclPermissionType.fromCode(asked.permissionType())));
    require(!filter.isUnknown(), "the filter has an unknown type, operation or permission");
    return filter;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
