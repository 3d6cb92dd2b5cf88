package dev.baton.sim.client;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.sim.check.Checks;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Step;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Creates, grows, configures and deletes topics. It has few names, so they are used again. */
public final class TopicAdmin {
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final List<Integer> REPLICAS = List.of(-1, -1, 1, 3, 3, 5);
  private static final int MAX_PARTITIONS = 3;

  private final Clients clients;
  private final Checks checks;

  public TopicAdmin(Clients clients) {
    this.clients = clients;
    checks = clients.checks();
  }

  public void create(
      Connection through,
      String name,
      int partitions,
      int replicas,
      Consumer<Optional<Reply>> next) {
    ask(
        through,
        "create " + name + " with " + partitions + " x " + replicas,
        (server, done) ->
            server.broker().topics().create(name, partitions, replicas, Map.of(), done),
        next);
  }

  /** Learns of every topic, those whose creation was never acknowledged included. */
  public void list(Connection through, Consumer<Optional<Reply>> next) {
    ask(through, "list topics", (server, done) -> server.broker().topics().confirm(done), next);
  }

  static String choose(Dice dice) {
    double draw = dice.nextDouble();
    String verb = draw < 0.1 ? "create" : draw < 0.4 ? "delete" : draw < 0.7 ? "limit" : "grow";
    return verb + " " + dice.pick(NAMES);
  }

  /** Whatever the step, it creates a topic that is missing. */
  void perform(Step step, Connection through, Consumer<Optional<Reply>> next) {
    Dice dice = step.dice();
    String verb = step.word(0);
    String name = step.word(1);
    Topic topic = through.server().broker().catalog().topic(name);
    if (topic == null || verb.equals("create")) {
      create(through, name, dice.between(1, MAX_PARTITIONS - 1), dice.pick(REPLICAS), next);
    } else if (verb.equals("delete")) {
      delete(through, topic, next);
    } else if (verb.equals("limit")) {
      TopicSetting setting =
          dice.nextBoolean() ? TopicSetting.RETENTION_MS : TopicSetting.RETENTION_BYTES;
      limitRetention(through, topic, setting, dice.spread(100, 5_000), next);
    } else if (verb.equals("grow")) {
      int partitions = Math.min(topic.getFirstLegsCount() + 1, MAX_PARTITIONS);
      ask(
          through,
          "grow " + name + " to " + partitions,
          (server, done) -> server.broker().topics().grow(topic, partitions, done),
          next);
    } else {
      throw new IllegalArgumentException("no such action: " + step.action());
    }
  }

  public void delete(Connection through, Topic topic, Consumer<Optional<Reply>> next) {
    checks.errors.deletionAsked(topic.getNumber());
    through.<Reply>ask(
        "delete topic" + topic.getNumber(),
        (server, done) -> server.broker().topics().delete(topic, done),
        reply -> {
          if (Replies.isOk(reply)) {
            clients.realm().trace().count("client: topics deleted");
            checks.deletions.deleted(topic.getNumber());
          }
        },
        next);
  }

  public void limitRetention(
      Connection through,
      Topic topic,
      TopicSetting setting,
      long limit,
      Consumer<Optional<Reply>> next) {
    Runnable acknowledged = checks.retention.limitAsked(topic.getNumber(), setting, limit);
    Map<String, String> set = Map.of(setting.key, Long.toString(limit));
    ask(
        through,
        "configure " + topic.getName() + " with " + set,
        (server, done) -> server.broker().topics().configure(topic, set, List.of(), done),
        ifOk(acknowledged, next));
  }

  /** Sets configs that govern compaction. */
  public void configure(
      Connection through, int number, Map<String, String> set, Consumer<Optional<Reply>> next) {
    Topic topic = through.server().broker().catalog().topic(number);
    if (topic == null) {
      next.accept(Optional.empty());
      return;
    }
    Runnable acknowledged = checks.configAsked(number, set);
    ask(
        through,
        "configure " + topic.getName() + " with " + new TreeMap<>(set),
        (server, done) ->
            server.broker().topics().configure(topic, new TreeMap<>(set), List.of(), done),
        ifOk(acknowledged, next));
  }

  private static Consumer<Optional<Reply>> ifOk(Runnable first, Consumer<Optional<Reply>> next) {
    return reply -> {
      reply.filter(Replies::isOk).ifPresent(_ -> first.run());
      next.accept(reply);
    };
  }

  private void ask(
      Connection through,
      String name,
      Connection.Call<Reply> call,
      Consumer<Optional<Reply>> next) {
    Broker broker = through.server().broker();
    through.ask(name, call, _ -> broker.catalog().topics().forEach(clients::discover), next);
  }
}
