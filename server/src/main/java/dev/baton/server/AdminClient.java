package dev.baton.server;

import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;

import dev.baton.core.api.Audit;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.Losses;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.server.AdminException.Kind;
import dev.baton.server.admin.AdminPort;
import dev.baton.server.admin.AdminRoute;
import dev.baton.server.admin.Bodies;
import dev.baton.server.admin.HttpCall;
import dev.baton.server.admin.HttpCall.Response;
import dev.baton.server.admin.NodeSearch;
import dev.baton.server.admin.Users;
import dev.baton.server.net.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Asks a realm's nodes what {@link Operator} describes, and waits for the answer.
 *
 * <p>A call asks each node at most once, those that serve first. Whether to call again is for the
 * caller to decide, by {@link AdminException#kind}. Any thread may use a client.
 */
public final class AdminClient {
  static final byte[] NO_BODY = {};

  /** After this many nodes have said "try again", the rest would only say the same. */
  private static final int MAX_OPINIONS = 3;

  /**
   * Only the first seed can start a cluster, and only a node that kept its disk can recover or
   * abandon one.
   */
  private static final Set<AdminRoute> FOR_CERTAIN_NODES =
      Set.of(
          AdminRoute.INIT,
          AdminRoute.PLAN_RECOVERY,
          AdminRoute.RECOVER,
          AdminRoute.ABANDON,
          AdminRoute.BLOCK_USER,
          AdminRoute.UNBLOCK_USER);

  private static final Pattern REFERRAL = Pattern.compile("[:;] ask ");

  /** A little longer than a node takes to answer that it has given up. */
  private static final long MAX_ANSWER_WAIT_MS = 12_000;

  private static final Duration SEARCH_PATIENCE = Duration.ofMillis(500);

  private final List<Address> nodes;
  private final AdminAccess access;
  private final Duration timeout;
  private final Duration searchPatience;

  /**
   * Throws {@link IllegalArgumentException} for a malformed address.
   *
   * @param addresses admin ports, each as HOST:PORT
   * @param timeout for one whole call, over all nodes
   */
  public AdminClient(List<String> addresses, AdminAccess access, Duration timeout) {
    this(addresses, access, timeout, SEARCH_PATIENCE);
  }

  AdminClient(
      List<String> addresses, AdminAccess access, Duration timeout, Duration searchPatience) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException("no admin address was given");
    }
    this.nodes = addresses.stream().map(String::strip).map(Address::parse).distinct().toList();
    this.access = access;
    this.timeout = timeout;
    this.searchPatience = searchPatience;
  }

  /** For admin ports without TLS. */
  public AdminClient(List<String> addresses, String secret, Duration timeout) {
    this(addresses, new AdminAccess(secret, null), timeout);
  }

  /** A client with the same secret, for one other node. */
  public AdminClient at(String address, Duration timeout) {
    return new AdminClient(List.of(address), access, timeout, searchPatience);
  }

  /** Only a cluster's first seed accepts this, so it goes on after a refusal too. */
  public void init() throws AdminException {
    call(AdminRoute.INIT, NO_BODY);
  }

  /** The same for a realm that is to take over the Kafka which these client properties lead to. */
  public void initToAdopt(Map<String, String> properties) throws AdminException {
    call(AdminRoute.INIT, Bodies.write(new Bodies.Adopt(properties)));
  }

  /** The same for a realm that is to create topics automatically. Earlier builds ignore that. */
  public void initWithAutomaticTopics() throws AdminException {
    call(AdminRoute.INIT, Bodies.write(new Bodies.Init(true)));
  }

  public RealmStatus status() throws AdminException {
    return ask(AdminRoute.STATUS, NO_BODY, RealmStatus.class);
  }

  /** One node's metrics, in Prometheus's text format. */
  public String metrics() throws AdminException {
    return new String(call(AdminRoute.METRICS, NO_BODY).body(), StandardCharsets.UTF_8);
  }

  public List<PartitionStatus> partitions() throws AdminException {
    return ask(AdminRoute.PARTITIONS, NO_BODY, PartitionStatus.All.class).partitions();
  }

  public ClientStatus.Page clients(ClientStatus.Query query) throws AdminException {
    return ask(AdminRoute.CLIENTS, Bodies.write(query), ClientStatus.Page.class);
  }

  public Audit.Trail audit() throws AdminException {
    return ask(AdminRoute.AUDIT, NO_BODY, Audit.Trail.class);
  }

  public Inspection inspect(Inspection.Request request) throws AdminException {
    return ask(AdminRoute.INSPECT, Bodies.write(request), Inspection.class);
  }

  public MovePlan planMove(MoveRequest request) throws AdminException {
    return ask(AdminRoute.PLAN_MOVE, Bodies.writeSetFields(request), MovePlan.class);
  }

  public void limitMove(Operator.MoveLimits limits) throws AdminException {
    call(AdminRoute.LIMIT_MOVE, Bodies.writeSetFields(limits));
  }

  public void startMove(MoveRequest request) throws AdminException {
    call(AdminRoute.START_MOVE, Bodies.writeSetFields(request));
  }

  public void pauseMove() throws AdminException {
    call(AdminRoute.PAUSE_MOVE, NO_BODY);
  }

  public void resumeMove() throws AdminException {
    call(AdminRoute.RESUME_MOVE, NO_BODY);
  }

  public void cancelMove() throws AdminException {
    call(AdminRoute.CANCEL_MOVE, NO_BODY);
  }

  public MovePlan planMoveBack(List<Risk> accept) throws AdminException {
    return ask(
        AdminRoute.PLAN_MOVE_BACK, Bodies.write(new Bodies.Acceptance(accept)), MovePlan.class);
  }

  public void moveBack(List<Risk> accept) throws AdminException {
    call(AdminRoute.MOVE_BACK, Bodies.write(new Bodies.Acceptance(accept)));
  }

  public void releaseMove(List<Risk> accept) throws AdminException {
    call(AdminRoute.RELEASE_MOVE, Bodies.write(new Bodies.Acceptance(accept)));
  }

  public Optional<MoveStatus> moveStatus() throws AdminException {
    Response answer = call(AdminRoute.MOVE_STATUS, NO_BODY);
    return answer.code() == HTTP_NO_CONTENT
        ? Optional.empty()
        : Optional.of(read(answer, MoveStatus.class));
  }

  public Users.All users() throws AdminException {
    return ask(AdminRoute.USERS, NO_BODY, Users.All.class);
  }

  /** Creates a Kafka user, or replaces its password and standing. */
  public void setUser(String name, String password, boolean superUser) throws AdminException {
    call(AdminRoute.SET_USER, Bodies.write(new Users.Setting(name, password, superUser)));
  }

  public void setExternalUser(String name, boolean superUser) throws AdminException {
    call(AdminRoute.SET_USER, Bodies.write(new Users.ExternalSetting(name, true, superUser)));
  }

  public void removeUser(String name) throws AdminException {
    call(AdminRoute.REMOVE_USER, Bodies.write(new Users.Removal(name)));
  }

  public Losses abandon(Operator.AbandonRequest request) throws AdminException {
    return ask(AdminRoute.ABANDON, Bodies.writeSetFields(request), Losses.class);
  }

  public RecoveryPlan planRecovery() throws AdminException {
    return ask(AdminRoute.PLAN_RECOVERY, NO_BODY, RecoveryPlan.class);
  }

  /** One round, which may give up data. */
  public RecoveryPlan recover(List<Integer> stopped) throws AdminException {
    var request = new Operator.RecoverRequest(true, stopped);
    return ask(AdminRoute.RECOVER, Bodies.writeSetFields(request), RecoveryPlan.class);
  }

  public void retire(String cluster, List<Risk> accept) throws AdminException {
    call(AdminRoute.RETIRE, Bodies.writeSetFields(new Bodies.Retire(cluster, accept)));
  }

  <T extends Record> T ask(AdminRoute route, byte[] body, Class<T> answer) throws AdminException {
    return read(call(route, body), answer);
  }

  Response call(AdminRoute route, byte[] body) throws AdminException {
    var search = new NodeSearch(nodes, access.tls(), timeout.toMillis(), searchPatience.toMillis());
    AdminException failure = null;
    int opinions = 0;
    while (opinions < MAX_OPINIONS || FOR_CERTAIN_NODES.contains(route)) {
      AdminPort node = next(search).orElse(null);
      if (node == null) {
        break;
      }
      Response answer;
      try {
        long waitMs = Math.min(search.remainingMs(), MAX_ANSWER_WAIT_MS) + route.extraMs();
        answer = HttpCall.send(node, access.tls(), route, access.secret(), body, waitMs);
      } catch (IOException e) {
        search.failed(node, e);
        continue;
      }
      if (answer.code() == HTTP_OK || answer.code() == HTTP_NO_CONTENT) {
        return answer;
      }
      // A node before release 0.5.0 has no gate on clients, and refuses the word that opens it.
      Optional<byte[]> older =
          answer.code() == HttpURLConnection.HTTP_BAD_REQUEST
              ? Bodies.withoutClientsAccepted(body)
              : Optional.empty();
      if (older.isPresent()) {
        return call(route, older.get());
      }
      AdminException latest = failure(node, answer);
      if (!isWorthAnotherNode(route, answer.code())) {
        throw latest;
      }
      if (failure == null
          || failure.kind() == Kind.REFUSED
          || (refersOn(failure) && !refersOn(latest))) {
        failure = latest;
      }
      opinions++;
    }
    throw failure != null
        ? failure
        : new AdminException(Kind.UNREACHABLE, "cannot reach " + search.failures());
  }

  /** Such an answer says nothing of what stands in the way, which the other node's does. */
  private static boolean refersOn(AdminException failure) {
    return REFERRAL.matcher(String.valueOf(failure.getMessage())).find();
  }

  private static boolean isWorthAnotherNode(AdminRoute route, int code) {
    return switch (route) {
      case INIT -> code != HTTP_UNAUTHORIZED;

      default -> code >= HTTP_INTERNAL_ERROR;
    };
  }

  private static Optional<AdminPort> next(NodeSearch search) throws AdminException {
    try {
      return search.next();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new AdminException(Kind.UNREACHABLE, "interrupted while looking for a node");
    }
  }

  private static AdminException failure(AdminPort node, Response answer) {
    if (answer.code() == HTTP_UNAUTHORIZED) {
      return new AdminException(Kind.REFUSED, node + " does not accept this secret");
    }
    Kind kind = answer.code() >= HTTP_INTERNAL_ERROR ? Kind.TRY_AGAIN : Kind.REFUSED;
    try {
      String reason = Bodies.readAnswer(answer.body(), Bodies.Outcome.class).reason();
      return new AdminException(kind, String.valueOf(reason));
    } catch (IOException _) {
      return new AdminException(kind, node + " answered with HTTP status " + answer.code());
    }
  }

  private static <T extends Record> T read(Response answer, Class<T> type) throws AdminException {
    try {
      return Bodies.readAnswer(answer.body(), type);
    } catch (IOException _) {
      throw new AdminException(Kind.UNREACHABLE, "the answer is not that of a Baton node");
    }
  }
}
