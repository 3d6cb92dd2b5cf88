package dev.baton.sim.kafka;

import dev.baton.sim.check.transaction.SentTransaction.Input;
import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.world.Dice;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * A transactional application, whose instances replace one another. Some of those that are replaced
 * die, and others carry on as zombies. A pipeline also commits how far it has come in its input.
 */
final class Application {
  /** What stops a zombie. */
  enum Fencing {
    /** All instances share a transactional id. */
    BY_ID,
    /** Each has its own, and commits its offsets as a member of the group (KIP-447). */
    BY_GROUP
  }

  private final KafkaClients clients;
  private final Dice dice;
  private final BooleanSupplier running;
  private final String group;
  private final Fencing fencing;
  private final Optional<TopicPartition> input;
  private final List<TopicPartition> outputs;
  private final List<Library> libraries;
  private final List<String> members = new ArrayList<>();
  private final TransactionalId sharedId;
  private final int paceMs;
  private final double abortShare;
  private final double scheduledShare;
  private final List<Instance> instances = new ArrayList<>();

  Application(KafkaClients clients, BooleanSupplier running) {
    this.clients = clients;
    this.running = running;
    dice = clients.dice;
    group = "app" + clients.nextSerial();
    sharedId = new TransactionalId(dice.chance(0.2) ? group : "id-of-" + group);
    input = Optional.of(dice.pick(clients.partitions())).filter(_ -> dice.chance(0.7));
    fencing = input.isPresent() && dice.nextBoolean() ? Fencing.BY_GROUP : Fencing.BY_ID;
    outputs = Stream.generate(() -> dice.pick(clients.partitions())).limit(4).toList();
    // Two, as when an application changes its library. Only those with KIP-447 can name a member.
    var all =
        List.of(
            Library.JAVA_4,
            Library.JAVA_4,
            Library.JAVA_4,
            Library.JAVA_2,
            Library.LIBRDKAFKA,
            Library.KAFKAJS);
    libraries =
        Stream.generate(() -> dice.pick(all))
            .filter(it -> fencing == Fencing.BY_ID || it != Library.KAFKAJS)
            .limit(2)
            .toList();
    // Such a one aborts more transactions than a partition's state lists.
    boolean frantic = dice.chance(0.03);
    paceMs = frantic ? 1 : dice.spread(50, 1_500);
    abortShare = frantic ? 0.9 : dice.spread(5, 60) / 100.0;
    scheduledShare = dice.nextBoolean() ? 0 : dice.spread(5, 50) / 100.0;
  }

  String group() {
    return group;
  }

  Optional<TopicPartition> input() {
    return input;
  }

  /** Starts the next instance, whatever the last one is doing. */
  void replaceInstance() {
    if (!running.getAsBoolean()) {
      return;
    }
    var next = new Instance();
    instances.add(next);
    next.start();
    clients.realm.timeline().afterMs(dice.spread(300, 20_000), next::retire);
  }

  void killAll() {
    instances.forEach(Instance::die);
  }

  private final class Instance {
    private final Library library = dice.pick(libraries);
    private final GroupMember consumer = new GroupMember(clients, group);
    private final TransactionalProducer producer =
        new TransactionalProducer(
            clients,
            library,
            fencing == Fencing.BY_ID
                ? sharedId
                : new TransactionalId(group + "-" + instances.size()),
            dice.spread(1_000, TransactionalWorkload.MAX_TIMEOUT_MS));
    private long position;
    private boolean replaced;

    void start() {
      producer.init(orQuit(this::join));
    }

    void retire() {
      if (dice.nextBoolean()) {
        quit();
      } else if (!replaced) {
        clients.realm.trace().count("client: zombies");
        replace();
      }
    }

    void die() {
      producer.die();
      consumer.die();
    }

    private void join() {
      if (fencing == Fencing.BY_GROUP) {
        consumer.takeOver(input.orElseThrow(), members, orQuit(this::rewind));
      } else {
        rewind();
      }
    }

    private void rewind() {
      input.ifPresentOrElse(
          it -> consumer.fetchOffset(it, true, this::goOnFrom), () -> goOnFrom(0));
    }

    private void goOnFrom(long offset) {
      position = offset;
      clients.pause(
          paceMs,
          () -> {
            if (running.getAsBoolean()) {
              producer.begin();
              write(dice.spread(1, 3));
            }
          });
    }

    /** Each round writes to several partitions at once. */
    private void write(int rounds) {
      var unanswered = new LinkedHashSet<TopicPartition>();
      Stream.generate(() -> dice.pick(outputs)).limit(dice.between(1, 3)).forEach(unanswered::add);
      boolean givesUp = dice.chance(0.04);
      Runnable next = rounds > 1 ? () -> write(rounds - 1) : this::commitOffset;
      for (TopicPartition partition : List.copyOf(unanswered)) {
        Runnable acknowledged =
            () -> {
              if (unanswered.remove(partition) && unanswered.isEmpty()) {
                linger(next);
              }
            };
        producer.send(partition, drawDelays(), givesUp ? _ -> {} : orQuit(acknowledged));
      }
      if (givesUp) {
        clients.pause(20, dice.chance(0.3) ? this::quit : this::abortAmidWrites);
      }
    }

    /** Now and then it stands still for so long that its successor starts meanwhile. */
    private void linger(Runnable then) {
      if (!replaced && dice.chance(0.02)) {
        clients.realm.trace().count("client: zombies");
        replace();
        clients.realm.timeline().afterMs(dice.between(100, 3_000), then);
      } else {
        clients.pause(paceMs, then);
      }
    }

    private void abortAmidWrites() {
      if ((library == Library.LIBRDKAFKA || library == Library.KAFKAJS) && producer.awaitsWrite()) {
        clients.realm.trace().count("client: aborts that purge writes");
        producer.purgeAndAbort(orQuit(this::rewind));
        return;
      }
      switch (library) {
        case JAVA_4 -> producer.end(Outcome.ABORT, orQuit(this::rewind));
        case JAVA_2, LIBRDKAFKA -> producer.init(orQuit(this::rewind));
        case KAFKAJS -> quit();
      }
    }

    private void commitOffset() {
      long end = position + dice.between(1, 3);
      Runnable finish = () -> linger(() -> finish(end));
      input.ifPresentOrElse(
          it -> producer.sendOffset(new Input(group, it, position, end), consumer, orQuit(finish)),
          finish);
    }

    private void finish(long end) {
      if (dice.chance(0.03)) {
        producer.resumeElsewhere();
      }
      if (dice.chance(abortShare)) {
        producer.end(Outcome.ABORT, orQuit(() -> goOnFrom(position)));
      } else {
        producer.end(Outcome.COMMIT, orQuit(() -> goOnFrom(end)));
      }
    }

    private List<Integer> drawDelays() {
      return Stream.generate(() -> dice.chance(scheduledShare) ? dice.spread(1, 5_000) - 50 : 0)
          .limit(dice.spread(1, 5))
          .toList();
    }

    private Consumer<Errors> orQuit(Runnable next) {
      return error -> {
        if (error == Errors.NONE) {
          next.run();
        } else {
          quit();
        }
      };
    }

    private void quit() {
      die();
      replace();
    }

    private void replace() {
      if (!replaced) {
        replaced = true;
        clients.pause(1_000, Application.this::replaceInstance);
      }
    }
  }
}
