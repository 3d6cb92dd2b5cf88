package dev.baton.cli.comparison;

import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData.AclCreation;
import org.apache.kafka.common.message.CreateAclsResponseData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData.DeleteAclsFilter;
import org.apache.kafka.common.message.DeleteAclsResponseData;
import org.apache.kafka.common.message.DescribeAclsRequestData;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasRequestData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData.UserName;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;

/** ACLs, users, and logins out of turn. */
record AccessRequests(Session session, Topics topics, boolean secured) {
  private static final byte ANY = 1;

  void createAcl() {
    short version = session.nextVersion(ApiKeys.CREATE_ACLS);
    var acl =
        new AclCreation()
            .setResourceType(session.pick(List.of(ResourceType.TOPIC, ResourceType.GROUP)).code())
            .setResourceName(anyResource())
            .setResourcePatternType(
                session.pick(List.of(PatternType.LITERAL, PatternType.PREFIXED)).code())
            .setPrincipal(anyPrincipal())
            .setHost("*")
            .setOperation(session.pick(List.of(AclOperation.READ, AclOperation.ALL)).code())
            .setPermissionType(
                session.pick(List.of(AclPermissionType.ALLOW, AclPermissionType.DENY)).code());
    if (session.odd("empty resource")) {
      acl.setResourceName("");
    } else if (session.odd("illegal principal")) {
      acl.setPrincipal("nobody");
    } else if (session.odd("misnamed cluster")) {
      acl.setResourceType(ResourceType.CLUSTER.code());
    }
    session.compare(
        new CreateAclsRequestData().setCreations(List.of(acl)),
        version,
        CreateAclsResponseData.class);
    topics.changed();
  }

  void describeAcls() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_ACLS);
    DeleteAclsFilter filter = anyFilter();
    var request =
        new DescribeAclsRequestData()
            .setResourceTypeFilter(filter.resourceTypeFilter())
            .setResourceNameFilter(filter.resourceNameFilter())
            .setPatternTypeFilter(filter.patternTypeFilter())
            .setPrincipalFilter(filter.principalFilter())
            .setHostFilter(filter.hostFilter())
            .setOperation(filter.operation())
            .setPermissionType(filter.permissionType());
    session.compare(request, version, DescribeAclsResponseData.class);
  }

  void deleteAcls() {
    short version = session.nextVersion(ApiKeys.DELETE_ACLS);
    var request = new DeleteAclsRequestData().setFilters(List.of(anyFilter()));
    session.compare(request, version, DeleteAclsResponseData.class);
    topics.changed();
  }

  void alterUser() {
    short version = session.nextVersion(ApiKeys.ALTER_USER_SCRAM_CREDENTIALS);
    var upsertion =
        new ScramCredentialUpsertion()
            .setName(session.odd("empty user") ? "" : anyUser())
            .setMechanism((byte) (session.odd("unknown mechanism") ? 7 : 1 + session.below(2)))
            .setIterations(session.odd("few iterations") ? 1 : 4_096 + session.below(2))
            .setSalt(new byte[16])
            .setSaltedPassword(new byte[32]);
    var deletion =
        new ScramCredentialDeletion().setName(upsertion.name()).setMechanism(upsertion.mechanism());
    var request = new AlterUserScramCredentialsRequestData();
    if (session.odd("credential twice")) {
      request.setUpsertions(List.of(upsertion, upsertion));
    } else if (session.oneIn(3)) {
      request.setDeletions(List.of(deletion));
    } else {
      request.setUpsertions(List.of(upsertion));
    }
    if (!secured) {
      session.mark("no SASL");
    }
    session.compare(request, version, AlterUserScramCredentialsResponseData.class);
    topics.changed();
  }

  void describeUsers() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_USER_SCRAM_CREDENTIALS);
    var user = new UserName().setName(secured ? anyUser() : "nobody");
    var request =
        new DescribeUserScramCredentialsRequestData()
            .setUsers(session.odd("named twice") ? List.of(user, user) : List.of(user));
    session.compare(request, version, DescribeUserScramCredentialsResponseData.class);
  }

  void alterQuota() {
    short version = session.nextVersion(ApiKeys.ALTER_CLIENT_QUOTAS);
    var user =
        new AlterClientQuotasRequestData.EntityData()
            .setEntityType(session.odd("unknown entity") ? "team" : "user")
            .setEntityName(session.odd("empty user") ? "" : anyUser());
    var op =
        new AlterClientQuotasRequestData.OpData()
            .setKey("producer_byte_rate")
            .setValue(session.pick(List.of(1e6, 2e6, 3e6, 1.5, 0.0)))
            .setRemove(session.oneIn(4));
    var entry =
        new AlterClientQuotasRequestData.EntryData().setEntity(List.of(user)).setOps(List.of(op));
    var request =
        new AlterClientQuotasRequestData()
            .setEntries(List.of(entry))
            .setValidateOnly(session.odd("validate only"));
    session.compare(request, version, AlterClientQuotasResponseData.class);
    topics.changed();
  }

  void describeQuotas() {
    short version = session.nextVersion(ApiKeys.DESCRIBE_CLIENT_QUOTAS);
    var user =
        new DescribeClientQuotasRequestData.ComponentData()
            .setEntityType("user")
            .setMatch(anyUser());
    var request =
        new DescribeClientQuotasRequestData()
            .setComponents(session.odd("named twice") ? List.of(user, user) : List.of(user))
            .setStrict(session.oneIn(2));
    session.compare(request, version, DescribeClientQuotasResponseData.class);
  }

  void logIn() {
    if (session.oneIn(2)) {
      var request = new SaslHandshakeRequestData().setMechanism("PLAIN");
      session.compare(
          request, session.nextVersion(ApiKeys.SASL_HANDSHAKE), SaslHandshakeResponseData.class);
    } else {
      var request = new SaslAuthenticateRequestData().setAuthBytes(new byte[1]);
      session.compare(
          request,
          session.nextVersion(ApiKeys.SASL_AUTHENTICATE),
          SaslAuthenticateResponseData.class);
    }
    // Unlike Kafka, Baton then closes the connection.
    session.reconnect();
  }

  /** It always names a principal, which keeps it from other seeds' ACLs. */
  private DeleteAclsFilter anyFilter() {
    return new DeleteAclsFilter()
        .setResourceTypeFilter(session.oneIn(2) ? ANY : ResourceType.TOPIC.code())
        .setResourceNameFilter(session.oneIn(3) ? null : anyResource())
        .setPatternTypeFilter((byte) (ANY + session.below(4)))
        .setPrincipalFilter(anyPrincipal())
        .setHostFilter(session.oneIn(2) ? null : "*")
        .setOperation(session.oneIn(2) ? ANY : AclOperation.READ.code())
        .setPermissionType((byte) (ANY + session.below(3)));
  }

  private String anyResource() {
    return session.pick(List.of("*", "parcel", "parcels"));
  }

  private String anyPrincipal() {
    return "User:" + anyUser();
  }

  private String anyUser() {
    return session.name("user" + session.below(2));
  }
}
