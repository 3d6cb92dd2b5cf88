package dev.baton.server;

import dev.baton.core.api.Adopter;
import dev.baton.core.api.ClientStatus;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.Losses;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.PartitionStatus;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.api.RealmStatus.ClusterStatus;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.core.api.RealmStatus.Problem;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.server.admin.AdminApi;
import dev.baton.server.admin.AdminGate;
import dev.baton.server.admin.AdminListener;
import dev.baton.server.admin.Users;
import dev.baton.server.net.Encryption;
import dev.baton.server.net.Sockets;
import dev.baton.server.security.Caller;
import io.netty.channel.EventLoopGroup;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A real admin port, before an operator that notes what it is asked and answers as it is told. */
final class FakeAdminNode implements Operator, AutoCloseable {
  static final String VIEWERS_SECRET = "look-but-do-not-touch";
  static final String NODES_SECRET = "the secret of a realm that has operators";
  private static final Map<String, Caller> CALLERS =
      Map.of(
          Loopback.SECRET,
          new Caller("alice", Caller.Role.OPERATOR),
          NODES_SECRET,
          new Caller("(realm secret)", Caller.Role.NODE),
          VIEWERS_SECRET,
          new Caller("dashboard", Caller.Role.VIEWER));

  final FakeAudit audit = new FakeAudit();
  final List<Object> asked = new CopyOnWriteArrayList<>();
  final int port;
  volatile long startMs;
  volatile Reply reply = Replies.OK;
  volatile Optional<MoveStatus> move = Optional.empty();
  volatile Optional<String> whyNotReady = Optional.empty();
  volatile Optional<String> whyNotCaughtUp = Optional.empty();
  volatile Optional<String> whyBelowOldestLevel = Optional.empty();

  private final EventLoopGroup loop = Sockets.newLoops("fake-node", 1);

  FakeAdminNode() {
    var api =
        new AdminApi(
            loop,
            this,
            maintenance(),
            new FakeMetricsSource().monitor(loop),
            new Users(null, false),
            () -> whyNotReady,
            () -> whyNotCaughtUp,
            () -> whyBelowOldestLevel);
    var gate = new AdminGate(secret -> Optional.ofNullable(CALLERS.get(secret)), api, loop, audit);
    var listener = new AdminListener(loop.next(), Encryption.NONE, gate, () -> 0);
    port = Loopback.portOf(listener.bind(Loopback.ANY_PORT, Throwable::printStackTrace));
  }

  @Override
  public Operator onBehalfOf(Sender sender) {
    return this;
  }

  @Override
  public Adopter adopter() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void status(Consumer<RealmStatus> done) {
    done.accept(status());
  }

  RealmStatus status() {
    var node =
        new NodeStatus(
            port, "a", "k:1", "a:2", "serving", 3, 4, "", "0.1.0+1", 1, "", RealmStatus.Load.NONE);
    var cluster = new ClusterStatus("old", "packs", false, port, List.of(node), "");
    var problem = new Problem("commandé-0", "a \"cause\"", "");
    return new RealmStatus(
        port, "serving", 1, List.of(cluster), 5, 6, 9, 7, 8, 0, List.of(problem), null);
  }

  @Override
  public void partitions(Consumer<PartitionStatus.All> done) {
    done.accept(new PartitionStatus.All(List.of()));
  }

  @Override
  public void moveStatus(Consumer<Optional<MoveStatus>> done) {
    done.accept(move);
  }

  @Override
  public void init(boolean autoCreateTopics, Consumer<Reply> done) {
    answer("init", done);
  }

  @Override
  public void startMove(MoveRequest request, Consumer<Reply> done) {
    var _ = loop.schedule(() -> answer(request, done), startMs, TimeUnit.MILLISECONDS);
  }

  @Override
  public void clients(
      ClientStatus.Query query, Consumer<ClientStatus.Page> done, Consumer<Reply> failed) {
    asked.add(query);
    failed.accept(reply);
  }

  @Override
  public void planMove(MoveRequest request, Consumer<MovePlan> done, Consumer<Reply> failed) {
    answer(request, failed);
  }

  @Override
  public void inspect(
      Inspection.Request request, Consumer<Inspection> done, Consumer<Reply> failed) {
    answer(request, failed);
  }

  @Override
  public void limitMove(MoveLimits limits, Consumer<Reply> done) {
    answer(limits, done);
  }

  @Override
  public void recover(RecoverRequest request, Consumer<RecoveryPlan> done, Consumer<Reply> failed) {
    answer("recover " + request.acceptLoss(), failed);
  }

  @Override
  public void abandon(AbandonRequest request, Consumer<Losses> done, Consumer<Reply> failed) {
    answer(request, failed);
  }

  @Override
  public void pauseMove(Consumer<Reply> done) {
    answer("pause", done);
  }

  @Override
  public void resumeMove(Consumer<Reply> done) {
    answer("resume", done);
  }

  @Override
  public void cancelMove(Consumer<Reply> done) {
    answer("cancel", done);
  }

  @Override
  public void planMoveBack(List<Risk> accept, Consumer<MovePlan> done, Consumer<Reply> failed) {
    answer("plan back " + accept, failed);
  }

  @Override
  public void moveBack(List<Risk> accept, Consumer<Reply> done) {
    answer("back " + accept, done);
  }

  @Override
  public void releaseMove(List<Risk> accept, Consumer<Reply> done) {
    answer("release " + accept, done);
  }

  @Override
  public void retire(String cluster, List<Risk> accept, Consumer<Reply> done) {
    answer("retire " + cluster, done);
  }

  @Override
  public void close() {
    Loopback.stop(loop);
  }

  private void answer(Object request, Consumer<Reply> done) {
    asked.add(request);
    done.accept(reply);
  }

  /** Every call's last argument takes a reply, and its first is what was asked. */
  @SuppressWarnings("unchecked")
  private Maintenance maintenance() {
    return (Maintenance)
        Proxy.newProxyInstance(
            Maintenance.class.getClassLoader(),
            new Class<?>[] {Maintenance.class},
            (proxy, _, arguments) -> {
              if (arguments[0] instanceof Sender) {
                return proxy;
              }
              asked.add(arguments[0]);
              ((Consumer<Reply>) arguments[arguments.length - 1]).accept(reply);
              return null;
            });
  }
}
