package dev.baton.kafka.admin;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.AccessChange.UserChange;
import dev.baton.core.proto.Credential;
import dev.baton.core.proto.User;
import dev.baton.kafka.login.Credentials;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.DuplicateResourceException;
import org.apache.kafka.common.errors.ResourceNotFoundException;
import org.apache.kafka.common.errors.UnacceptableCredentialException;
import org.apache.kafka.common.errors.UnsupportedSaslMechanismException;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialDeletion;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData.ScramCredentialUpsertion;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData;
import org.apache.kafka.common.message.AlterUserScramCredentialsResponseData.AlterUserScramCredentialsResult;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData.UserName;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.CredentialInfo;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData.DescribeUserScramCredentialsResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/** DescribeUserScramCredentials and AlterUserScramCredentials. */
public final class UsersApi {
  private static final int MAX_SALT_BYTES = 256;
  private static final int MAX_USERS_PER_REQUEST = 1_000;

  private final Mirror mirror;
  private final AccessChanges changes;

  public UsersApi(Mirror mirror) {
    this.mirror = mirror;
    this.changes = new AccessChanges(mirror);
  }

  public void describe(Exchange exchange, DescribeUserScramCredentialsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new DescribeUserScramCredentialsResponseData();
    Stream<String> names =
        request.users() == null || request.users().isEmpty()
            ? mirror.catalog().access().users().stream()
                .filter(user -> user.getCredentialsCount() > 0)
                .map(User::getName)
            : request.users().stream().map(UserName::name);
    if (exchange.isCatalogConfirmed()) {
      names
          .collect(groupingBy(name -> name, LinkedHashMap::new, counting()))
          .forEach((name, mentions) -> response.results().add(describe(name, mentions)));
    } else {
      response.setErrorCode(Errors.REQUEST_TIMED_OUT.code());
    }
    exchange.answer(response);
  }

  private DescribeUserScramCredentialsResult describe(String name, long mentions) {
    var result = new DescribeUserScramCredentialsResult().setUser(name);
    User user = mirror.catalog().access().user(name);
    if (mentions > 1 || user == null || user.getCredentialsCount() == 0) {
      Errors error = mentions > 1 ? Errors.DUPLICATE_RESOURCE : Errors.RESOURCE_NOT_FOUND;
      return result.setErrorCode(error.code()).setErrorMessage(error.message());
    }
    for (var credential : user.getCredentialsList()) {
      result
          .credentialInfos()
          .add(
              new CredentialInfo()
                  .setMechanism((byte) credential.getMechanism())
                  .setIterations(credential.getIterations()));
    }
    return result;
  }

  public void alter(Exchange exchange, AlterUserScramCredentialsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    Map<String, Alteration> byUser = new LinkedHashMap<>();
    request
        .deletions()
        .forEach(d -> byUser.computeIfAbsent(d.name(), Alteration::new).deletions.add(d));
    request
        .upsertions()
        .forEach(u -> byUser.computeIfAbsent(u.name(), Alteration::new).upsertions.add(u));
    var change = AccessChange.newBuilder();
    List<ApiError> checks =
        byUser.values().stream()
            .map(asked -> changes.attempt(exchange, () -> add(asked, byUser.size(), change)))
            .toList();
    changes.commit(
        exchange,
        change.build(),
        checks,
        outcomes -> {
          var response = new AlterUserScramCredentialsResponseData();
          for (String user : byUser.keySet()) {
            ApiError error = outcomes.get(response.results().size());
            response
                .results()
                .add(
                    new AlterUserScramCredentialsResult()
                        .setUser(user)
                        .setErrorCode(error.error().code())
                        .setErrorMessage(error.message()));
          }
          return response;
        });
  }

  /** All that a request asks for one user, which succeeds or fails together. */
  private record Alteration(
      String user,
      List<ScramCredentialDeletion> deletions,
      List<ScramCredentialUpsertion> upsertions) {
    Alteration(String user) {
      this(user, new ArrayList<>(), new ArrayList<>());
    }
  }

  /** The deletion may repeat one that timed out. An empty change waits as that one did. */
  private void add(Alteration asked, int usersInRequest, AccessChange.Builder change) {
    try {
      change.addUsers(checked(asked, usersInRequest));
    } catch (ResourceNotFoundException e) {
      change.addUsers(UserChange.newBuilder().setName(asked.user));
      throw e;
    }
  }

  private UserChange checked(Alteration asked, int usersInRequest) {
    if (usersInRequest > MAX_USERS_PER_REQUEST) {
      throw new IllegalArgumentException(
          "alter at most " + MAX_USERS_PER_REQUEST + " users at once");
    }
    try {
      Credentials.checkUserName(asked.user);
    } catch (IllegalArgumentException e) {
      throw new UnacceptableCredentialException(e.getMessage(), e);
    }
    List<Byte> mechanisms =
        Stream.concat(
                asked.deletions.stream().map(ScramCredentialDeletion::mechanism),
                asked.upsertions.stream().map(ScramCredentialUpsertion::mechanism))
            .toList();
    if (mechanisms.stream().distinct().count() < mechanisms.size()) {
      throw new DuplicateResourceException("A credential cannot be altered twice in one request");
    }
    var change = UserChange.newBuilder().setName(asked.user);
    User user = mirror.catalog().access().user(asked.user);
    for (ScramCredentialDeletion deletion : asked.deletions) {
      byte type = mechanism(deletion.mechanism()).type();
      if (user == null
          || user.getCredentialsList().stream().noneMatch(c -> c.getMechanism() == type)) {
        throw new ResourceNotFoundException("The credential to delete does not exist");
      }
      change.addRemoveMechanisms(type);
    }
    asked.upsertions.forEach(upsertion -> change.addSetCredentials(credentialOf(upsertion)));
    if (user != null && asked.upsertions.size() == 1) {
      user.getCredentialsList().stream()
          .filter(other -> !mechanisms.contains((byte) other.getMechanism()))
          .forEach(other -> change.getSetCredentialsBuilder(0).setNewerThan(other.getStoredKey()));
    }
    return change.build();
  }

  private static Credential credentialOf(ScramCredentialUpsertion asked) {
    ScramMechanism mechanism = mechanism(asked.mechanism());
    int iterations = asked.iterations();
    if (iterations < mechanism.minIterations() || iterations > mechanism.maxIterations()) {
      throw new UnacceptableCredentialException(
          "The iterations must be from %d to %d"
              .formatted(mechanism.minIterations(), mechanism.maxIterations()));
    }
    if (asked.salt().length == 0
        || asked.salt().length > MAX_SALT_BYTES
        || asked.saltedPassword().length == 0) {
      throw new UnacceptableCredentialException(
          "A credential needs a salted password, and a salt of 1 to " + MAX_SALT_BYTES + " bytes");
    }
    return Credentials.ofSaltedPassword(
        mechanism, asked.saltedPassword(), asked.salt(), iterations);
  }

  private static ScramMechanism mechanism(byte type) {
    return Credentials.mechanism(type)
        .orElseThrow(() -> new UnsupportedSaslMechanismException("Unknown SCRAM mechanism"));
  }
}
