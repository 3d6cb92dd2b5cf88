package dev.baton.core.catalog;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Access;
import dev.baton.core.api.Catalog;
import dev.baton.core.api.KafkaOracle;
import dev.baton.core.api.Sender;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.BlockedUsers;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaQuestion;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.BlockTable;
import dev.baton.core.state.CatalogContent;
import dev.baton.core.state.ControlContent;
import dev.baton.core.state.PartitionState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** This node's copy of the catalog, and the way to change the original. */
public final class CatalogCopy implements Catalog {
  private static final CatalogContent NONE = CatalogContent.empty();

  /** Each time that a change is overtaken, another of the same subject has been made. */
  private static final int MAX_TRIES = 1_000;

  private static final Reply OVERTAKEN =
      Replies.of(Status.NOT_YET, "another change of the same thing came first").toBuilder()
          .setOvertaken(true)
          .build();

  private static final Reply BEHIND_KAFKA =
      Replies.of(Status.NOT_YET, "the catalog is not known to have caught up with Kafka");

  private final Replicas replicas;
  private final SharedState shared;
  private final Sender sender;

  public CatalogCopy(Replicas replicas, SharedState shared) {
    this(replicas, shared, Sender.SELF);
  }

  private CatalogCopy(Replicas replicas, SharedState shared, Sender sender) {
    this.sender = sender;
    this.replicas = replicas;
    this.shared = shared;
  }

  /** The same copy, whose changes are made only while the sender waits for them. */
  public CatalogCopy onBehalfOf(Sender sender) {
    return new CatalogCopy(replicas, shared, sender);
  }

  /** Its orders are made on behalf of the same sender. */
  public UserBlocks userBlocks(Host host) {
    return new UserBlocks(host, replicas, shared, this, sender);
  }

  public CatalogContent content() {
    PartitionState state = replicas.state(PartitionId.CATALOG);
    return state == null ? NONE : (CatalogContent) state.content();
  }

  /** The lowest leg that this node's cluster may take part in, as far as the node knows. */
  public long floor(PartitionId partition) {
    ControlContent control = replicas.control();
    return control == null ? 0 : control.floors().of(partition);
  }

  /**
   * Answered once this copy shows the change. It takes effect at most once, and never after a
   * change of the same subject that was asked for after its sender had given up.
   */
  public void change(CatalogChange.Builder change, Consumer<Reply> done) {
    changeWhile(() -> true, change, done);
  }

  /**
   * For a change that was worked out from this copy. Once its basis no longer stands it is not sent
   * again, and the reply says that it was overtaken.
   */
  public void changeWhile(
      BooleanSupplier basisStands, CatalogChange.Builder change, Consumer<Reply> done) {
    send(
        change.setId(shared.newChangeId()),
        basisStands,
        MAX_TRIES,
        Replies.then(made -> bindMinInSync(change.build(), made, done), done));
  }

  private void bindMinInSync(CatalogChange change, Reply made, Consumer<Reply> done) {
    List<Topic> raised = MinInSyncRaise.topicsRaisedBy(change, this);
    if (raised.isEmpty()) {
      done.accept(made);
    } else {
      shared.newRaise(Replies.then(_ -> done.accept(made), done)).bind(raised, version());
    }
  }

  /** The version is read before the sender is found waiting, so all that follows is above it. */
  private void send(
      CatalogChange.Builder change,
      BooleanSupplier basisStands,
      int triesLeft,
      Consumer<Reply> done) {
    if (!basisStands.getAsBoolean()) {
      done.accept(OVERTAKEN);
      return;
    }
    shared.call(
        PartitionId.CATALOG,
        Requests.write(Entry.newBuilder().setCatalogChange(change.setSeenVersion(version()))),
        sender,
        reply -> {
          if (reply.getOvertaken() && triesLeft > 1) {
            send(change, basisStands, triesLeft - 1, done);
          } else {
            done.accept(reply);
          }
        });
  }

  /** Answered once this copy shows all that had committed at the time of the call. */
  public void confirm(Consumer<Reply> done) {
    shared.call(PartitionId.CATALOG, Requests.BARRIER, done);
  }

  /** The same, and for that part of what an adopted Kafka had committed, until it is retired. */
  public void confirmWithKafka(KafkaQuestion.Kind kind, Consumer<Reply> done) {
    // Another node may answer, whose copy is further on than this one.
    Consumer<Optional<KafkaAnswer>> then =
        answer -> answer.ifPresentOrElse(_ -> confirm(done), () -> done.accept(BEHIND_KAFKA));
    confirm(
        reply -> {
          if (Replies.isOk(reply) && Adoptions.mustBeAsked(adoptedKafka())) {
            kafka().ask(KafkaQuestion.newBuilder().setKind(kind).build(), then);
          } else {
            done.accept(reply);
          }
        });
  }

  public KafkaOracle kafka() {
    return shared.kafka;
  }

  public void setKafka(KafkaOracle kafka) {
    shared.kafka = kafka;
  }

  /** Null until this node has connected to a Kafka that is adopted as a client. */
  public @Nullable SourceKafka source() {
    return shared.source;
  }

  public @Nullable SourceGroups sourceGroups() {
    return shared.sourceGroups;
  }

  public void setSourceGroups(@Nullable SourceGroups groups) {
    shared.sourceGroups = groups;
  }

  public void setSource(SourceKafka source) {
    shared.source = source;
  }

  @Override
  public long realmId() {
    return content().realmId();
  }

  @Override
  public long version() {
    return content().version();
  }

  @Override
  public Collection<Topic> topics() {
    return content().topics().all().stream().filter(topic -> visible(topic) != null).toList();
  }

  @Override
  public @Nullable Topic topic(String name) {
    return visible(content().topics().get(name));
  }

  @Override
  public @Nullable Topic topic(int number) {
    return visible(content().topics().get(number));
  }

  @Override
  public Map<String, String> realmConfigs() {
    return content().topics().realmConfigs();
  }

  @Override
  public AdoptedKafka adoptedKafka() {
    return content().adoptedKafka();
  }

  @Override
  public @Nullable Topic topicWithKafkaId(ByteString id) {
    return visible(content().topics().withKafkaId(id));
  }

  @Override
  public Access access() {
    BlockedUsers own = blockedUsers();
    BlockedUsers inherited = content().blocks().inherited();
    return own.getVersion() == 0 && inherited.getVersion() == 0
        ? content().access()
        : new AccessWithBlocks(content().access(), own, inherited);
  }

  /** Those of this node's cluster. The catalog's copy is the newer if control has gone back. */
  public BlockedUsers blockedUsers() {
    ControlContent control = replicas.control();
    BlockedUsers copy = content().blocks().of(shared.cluster());
    return control == null ? copy : BlockTable.newer(control.blockedUsers(), copy);
  }

  @Override
  public int featureLevel() {
    return content().maintenance().featureLevel();
  }

  private static @Nullable Topic visible(@Nullable Topic topic) {
    return topic == null || topic.getDeleting() || topic.getNumber() < PartitionId.FIRST_USER_TOPIC
        ? null
        : topic;
  }
}
