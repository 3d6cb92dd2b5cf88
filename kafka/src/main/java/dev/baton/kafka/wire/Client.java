package dev.baton.kafka.wire;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.BrokenInvariant;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.groups.request.Moment;
import dev.baton.groups.routing.GroupClient;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.listener.Listener;
import dev.baton.kafka.memory.AnswerTurns;
import dev.baton.kafka.mirror.TaskQueue;
import dev.baton.kafka.socket.ClientLivenessCheck;
import dev.baton.kafka.socket.TlsPort.ClientCertificate;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection, as its requests' handlers see it. Its socket side is {@link Connection}. */
public final class Client {
  /** What handlers leave running for a client between its requests. */
  public interface Resident {
    /** A request of another kind has arrived, and its answer would queue behind a long poll. */
    void hurry();

    void close();
  }

  /** Whom a connection has proved to be. */
  public interface Login {
    String user();

    /** Its user, as {@link dev.baton.core.model.ProducerOwners} knows it. */
    int owner();
  }

  /** How often a busy connection tells its node's roster that it has had a request. */
  public static final long SIGHTING_MS = 500;

  private static final Logger LOG = LoggerFactory.getLogger(Client.class);

  private final Clients clients;
  final Connection connection;
  private final TaskQueue toSocket;

  private final Runnable writeAnswers;
  private final InetAddress address;
  private final String host;
  private final Listener listener;
  private ListenerInfo usedListener;
  private final long id;
  private final double pace;
  private final ClientProfile profile = new ClientProfile();
  private final RefusedBatches refusedBatches = new RefusedBatches();
  private @Nullable DoubtedBatches doubtedBatches;
  private @Nullable ShownTransactions shownTransactions;
  private long connectedAtWallMs;
  private Moment accepted = Moment.EARLIEST;
  private long lastBusyMs;

  /** When it was opened, plus the time for which its login has waited for this node. */
  private long loginSinceMs;

  private long loginPausedAtMs = Long.MAX_VALUE;

  private long throttledUntilMs = Long.MIN_VALUE;
  private long requestsSeen;
  private long finishedBytes;
  private int prompts;
  private int requestsInFlight;

  /** Another loop may ask, on behalf of the same client. */
  private volatile boolean closed;

  private boolean barred;
  private @Nullable Login login;
  private Clients.@Nullable Registration registration;
  private long nextSightingMs = Long.MIN_VALUE;
  private boolean isWatched;
  private @Nullable GroupClient groupClient;

  /** No request starts while a change of it is under way. */
  private ConnectionPhase phase;

  boolean closing;
  boolean itsCloseIsAwaited;
  boolean dialledInCut;
  @Nullable ClientCertificate certificate;

  private @Nullable List<Exchange> held;
  private @Nullable Resident resident;
  private @Nullable ApiKeys lastApi;
  private String clientId = "";

  Client(
      Clients clients,
      Connection connection,
      TaskQueue toSocket,
      InetAddress address,
      Listener listener,
      RandomGenerator random) {
    this.id = random.nextLong();
    this.pace = random.nextDouble();
    this.clients = clients;
    this.connection = connection;
    this.toSocket = toSocket;

    this.writeAnswers = connection::writeAnswers;
    this.address = address;
    this.host = address.getHostAddress();
    this.listener = listener;
    this.usedListener = listener.info();
    this.phase =
        listener.authentication() == Listener.Authentication.SASL
            ? ConnectionPhase.LOGGING_IN
            : ConnectionPhase.OPEN;
  }

  public Listener listener() {
    return listener;
  }

  /** What another node must offer for this client to come in there as it has here. */
  public ListenerInfo usedListener() {
    return usedListener;
  }

  public @Nullable ClientCertificate certificate() {
    return certificate;
  }

  public void choseMechanism(String mechanism) {
    usedListener = listener.info().toBuilder().clearMechanisms().addMechanisms(mechanism).build();
  }

  /** Drawn at random for each connection. */
  public long id() {
    return id;
  }

  public InetAddress address() {
    return address;
  }

  /** Its {@link #address}, and those for which that claims to pass the connection on. */
  public List<InetAddress> addresses() {
    return Stream.concat(Stream.of(address), connection.introduced().stream()).toList();
  }

  public boolean isBehindSignpost() {
    return !connection.introduced().isEmpty();
  }

  public ConnectionPhase phase() {
    return phase;
  }

  public void setPhase(ConnectionPhase phase) {
    this.phase = phase;
  }

  public @Nullable Login login() {
    return login;
  }

  public void loggedIn(Login login) {
    this.login = login;
    phase = ConnectionPhase.OPEN;
  }

  /** Only the protocol loop may use it. */
  public GroupClient groupClient() {
    if (groupClient == null) {
      String user = login == null ? "" : login.user();
      groupClient =
          new GroupClient(id, host, user, profile.groupKind(), accepted, connectedAtWallMs);
    }
    return groupClient;
  }

  /** For the log. The client's own id is cut short, and keeps only printable characters. */
  public String describe() {
    if (lastApi == null) {
      return "a client on " + host;
    }
    String user = login == null ? "" : " as " + login.user();
    return "\"%s\" on %s%s (last request: %s)".formatted(printableId(), host, user, lastApi.name);
  }

  /** The client chooses its id, so it is shortened and made safe for a log or a terminal. */
  String printableId() {
    return clientId.substring(0, Math.min(clientId.length(), 100)).replaceAll("[^ -~]", "?");
  }

  /** Null until it has logged in, and has asked for something. */
  public @Nullable KnownClient name() {
    return registration == null ? null : registration.name();
  }

  /** It is being told where leaders or a coordinator are. */
  public void lookedUp(Lookup lookup) {
    if (registration != null) {
      registration.lookedUp(lookup, clients.nowMs());
    }
  }

  public ClientProfile profile() {
    return profile;
  }

  /** This client's own part of a span of time, which keeps clients from all acting at once. */
  public long jitterMs(long spanMs) {
    return (long) (pace * spanMs);
  }

  public RefusedBatches refusedBatches() {
    return refusedBatches;
  }

  /** Few connections ever need one. */
  public DoubtedBatches doubtedBatches(Scheduler scheduler) {
    if (doubtedBatches == null) {
      doubtedBatches = new DoubtedBatches(scheduler);
    }
    return doubtedBatches;
  }

  public @Nullable ShownTransactions shownTransactions() {
    return shownTransactions;
  }

  public void setShownTransactions(ShownTransactions shown) {
    shownTransactions = shown;
  }

  public long ageMs() {
    return clients.nowMs() - accepted.ms();
  }

  /** How long this node has waited for it to log in. Its own waits for the node do not count. */
  public long loginMs() {
    return Math.min(clients.nowMs(), loginPausedAtMs) - loginSinceMs - connection.handshakeWaitMs();
  }

  /** Stops {@link #loginMs} until its present request has ended. */
  void pauseLoginTime() {
    if (phase != ConnectionPhase.OPEN) {
      loginPausedAtMs = Math.min(clients.nowMs(), loginPausedAtMs);
    }
  }

  /** The time since a request last began or ended, or zero while one is in flight. */
  public long quietMs() {
    return requestsInFlight > 0 ? 0 : clients.nowMs() - lastBusyMs;
  }

  public int requestsInFlight() {
    return requestsInFlight;
  }

  /** The size of all its requests that have ended. */
  public long finishedBytes() {
    return finishedBytes;
  }

  /** All that has reached this machine, read or not. It may cost a system call. */
  public long arrivedBytes() {
    return connection.arrivedBytes();
  }

  /** Whether a request that has arrived has yet to start. */
  public boolean hasBacklog() {
    return held != null || connection.hasBacklog();
  }

  /** See {@link dev.baton.kafka.socket.TcpInfo#queueDelayMicros}. It costs a system call. */
  public int queueDelayMicros() {
    return connection.queueDelayMicros();
  }

  /** Whether it has asked for anything but to log in. */
  public boolean isPastLogin() {
    return lastApi != null && !ConnectionPhase.LOGIN_APIS.contains(lastApi);
  }

  public boolean isClosed() {
    return closed;
  }

  /** Whether this node has shut its half of the socket, and only waits for the client's. */
  public boolean isClosing() {
    return closing;
  }

  /** Whether such requests change places if they cross this node's close. */
  boolean repeatsOutOfOrder(ApiKeys key) {
    return key == ApiKeys.PRODUCE
        && closing
        && profile.has(Trait.RETRIES_IN_REVERSE)
        && !profile.isIdempotentProducer();
  }

  public @Nullable Resident resident() {
    return resident;
  }

  public void setResident(Resident resident) {
    this.resident = resident;
  }

  /**
   * Once this node has shut its half of the socket, the connection lasts until the client shuts its
   * own. Nothing else shows that a client which is busy elsewhere has noticed.
   */
  public void awaitItsClose() {
    itsCloseIsAwaited = true;
  }

  /** Closes the connection, unless a request is in flight or has begun to arrive. */
  public void closeIfQuiet() {
    long seen = requestsSeen;
    toSocket.execute(() -> connection.closeIfQuiet(seen));
  }

  /**
   * Sends one more byte of the next answer ahead of its request, unless one is in flight or has
   * begun to arrive. kafka-python closes a connection on which it awaits nothing and gets a byte.
   * If it does await an answer, it just reads on, and the stream stays valid.
   */
  public void promptIfQuiet() {
    long seen = requestsSeen;
    int earlier = prompts++;
    toSocket.execute(() -> connection.promptIfQuiet(seen, earlier));
  }

  /** How often it has been prompted since its last request. */
  public int prompts() {
    return prompts;
  }

  /** Answers the requests that have started, starts no more, and closes the connection. */
  public void closeAfterAnswers() {
    toSocket.execute(connection::closeAfterAnswers);
  }

  /**
   * The same for a producer that must not be left with batches to send again once it has turned to
   * another node. Nothing happens if it has a backlog, and {@link #withdrawClose} undoes it.
   */
  public void closeUnlessBehind() {
    if (!hasBacklog()) {
      toSocket.execute(connection::closeRevocably);
    }
  }

  public void withdrawClose() {
    toSocket.execute(connection::withdrawClose);
  }

  public void closeNow() {
    toSocket.execute(connection::closeNow);
  }

  /** As {@link #closeNow}, but the client hears of it even if a packet is lost. */
  void hangUp() {
    toSocket.execute(connection::hangUp);
  }

  /** Closes the connection. From this instant none of its requests starts, and none is answered. */
  public void bar() {
    barred = true;
    closeNow();
  }

  public boolean isBarred() {
    return barred;
  }

  void opened(Moment accepted, long wallClockMs) {
    connectedAtWallMs = wallClockMs;
    this.accepted = accepted;
    lastBusyMs = accepted.ms();
    loginSinceMs = clients.nowMs();
    profile.commits().connected(accepted.ms());
  }

  void closed() {
    closed = true;
    if (registration != null) {
      registration.closed(this, clients.nowMs());
    }
    if (resident != null) {
      resident.close();
    }
  }

  void received(Exchange exchange) {
    if (lastApi == ApiKeys.API_VERSIONS && requestsInFlight == 0) {
      profile.followedVersionsAfter(quietMs());
    }
    lastApi = exchange.header().apiKey();
    clientId = exchange.header().clientId();
    requestsSeen++;
    prompts = 0;
    requestsInFlight++;
    ApiKeys key = exchange.header().apiKey();
    // A login has only a few of these, so it cannot gain time without end.
    if (key == ApiKeys.SASL_HANDSHAKE || key == ApiKeys.SASL_AUTHENTICATE) {
      pauseLoginTime();
    }
    if (key != ApiKeys.API_VERSIONS) {
      profile.sent(key, exchange.version(), exchange.header().clientId());
      noteSighting();
    }
    if ((key == ApiKeys.PRODUCE || key == ApiKeys.FETCH) && registration != null) {
      registration.served();
    }
    if (key == ApiKeys.PRODUCE && !isWatched) {
      sightWhileWaiting();
    }
    if (clients.turnsAway(this, key)) {
      barred = true;
      hangUp();
    }
    if (resident != null && key != ApiKeys.FETCH) {
      resident.hurry();
    }
    start(exchange);
  }

  /** A quota keeps it from sending. It must not be taken for idle, or for one that never came. */
  void keptSilent(long untilMs) {
    throttledUntilMs = untilMs;
    if (profile.servedAtMs() != ClientProfile.NEVER) {
      profile.served(clients.nowMs());
    }
    noteSighting();
  }

  public boolean isThrottled() {
    return clients.nowMs() < throttledUntilMs;
  }

  private void noteSighting() {
    long nowMs = clients.nowMs();
    if (nowMs < nextSightingMs || phase != ConnectionPhase.OPEN || closed) {
      return;
    }
    if (registration == null) {
      String user = login == null ? "" : login.user();
      String origin =
          isBehindSignpost() ? connection.introduced().getLast().getHostAddress() : host;
      registration =
          clients.register.register(KnownClient.of(clientId, user, origin, usedListener.getName()));
    }
    registration.heard(nowMs);
    nextSightingMs = nowMs + SIGHTING_MS;
  }

  /** A producer that waits for this node may start no request meanwhile, and is still here. */
  private void sightWhileWaiting() {
    isWatched = !closed && (requestsInFlight > 0 || hasBacklog());
    if (isWatched) {
      noteSighting();
      clients.after(SIGHTING_MS, this::sightWhileWaiting);
    }
  }

  boolean awaits(Exchange exchange) {
    return connection.isAwaited(exchange);
  }

  void grew(Exchange exchange, int madeBytes, long expandedBytes) {
    connection.grew(exchange, madeBytes, expandedBytes);
  }

  long maxAgeMs(Exchange exchange) {
    return connection.maxAgeMs(exchange);
  }

  void finished(Exchange exchange) {
    if (exchange.response() instanceof ApiMessage answer
        && profile.needsCloseFor(answer, exchange.version())) {
      bar();
    }
    if (exchange.isChange()) {
      clients.soon(this::startHeld);
    }
    requestsInFlight--;
    finishedBytes += exchange.wireBytes;
    lastBusyMs = clients.nowMs();
    if (loginPausedAtMs != Long.MAX_VALUE) {
      loginSinceMs += lastBusyMs - loginPausedAtMs;
      loginPausedAtMs = Long.MAX_VALUE;
    }
    toSocket.execute(writeAnswers);
  }

  public void whenRoomForAnswers(Runnable step) {
    connection.whenRoomForAnswers(step);
  }

  void holdForCatalog(Exchange exchange) {
    held = new ArrayList<>(List.of(exchange));
    clients.confirmCatalog(
        confirmed -> {
          exchange.catalogChecked(confirmed);
          if (AnswerTurns.APIS.contains(exchange.header().apiKey())) {
            clients.answerTurns.join(this::whenRoomForAnswers, this::startHeld);
          } else {
            startHeld();
          }
        });
  }

  Runnable hold(Exchange exchange) {
    held = new ArrayList<>(List.of(exchange));
    return this::startHeld;
  }

  void holdForProbe(Exchange exchange) {
    held = new ArrayList<>(List.of(exchange));
    exchange.probe(this::startHeld);
  }

  ClientLivenessCheck newProbe(Exchange exchange, Runnable done) {
    return connection.newProbe(exchange, done);
  }

  /** A change may be sent to the catalog more than once, and the next must not overtake it. */
  void holdBehindChange() {
    held = new ArrayList<>();
  }

  private void startHeld() {
    List<Exchange> waiting = requireNonNull(held);
    held = null;
    waiting.forEach(this::start);
  }

  private void start(Exchange exchange) {
    if (held != null) {
      held.add(exchange);
      return;
    }
    if (barred) {
      exchange.finish();
      return;
    }
    guard(exchange, exchange.work);
  }

  void guard(Exchange exchange, Runnable step) {
    try {
      step.run();
    } catch (BrokenInvariant brokenInvariant) {
      // Only a broken invariant halts the node.
      throw brokenInvariant;
    } catch (RuntimeException e) {
      failed(exchange, e);
    }
  }

  /** A request that a handler cannot cope with costs its sender the connection, and no more. */
  void failed(Exchange exchange, Throwable cause) {
    LOG.error("Closing a client on {}: its {} failed", host, exchange.header().apiKey(), cause);
    closeNow();
    if (!exchange.isFinished()) {
      exchange.finish();
    }
  }
}
