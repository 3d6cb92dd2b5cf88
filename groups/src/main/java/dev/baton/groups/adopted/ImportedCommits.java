package dev.baton.groups.adopted;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.offsets.Committers;
import dev.baton.groups.shard.Sequencer;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Stores offsets that come from Kafka in their partitions. */
public final class ImportedCommits {
  private final Broker broker;
  private final ShardLog log;
  private final Committers committers;
  private final Sequencer sequencer;

  public ImportedCommits(Broker broker, ShardLog log, Committers committers, Sequencer sequencer) {
    this.broker = broker;
    this.log = log;
    this.committers = committers;
    this.sequencer = sequencer;
  }

  static Commit.Builder of(String group) {
    return Commit.newBuilder().setGroup(group).setGeneration(Adoptions.IMPORTED_GENERATION);
  }

  /** It sends all at once. As with any commit, the shard logs the group's topics first. */
  void store(String group, Map<PartitionId, Commit.Builder> commits, Consumer<Reply> done) {
    commits.values().forEach(it -> it.setToken(sequencer.next()));
    long creation = committers.enterTopics(group, List.copyOf(commits.keySet()));
    commits.values().forEach(it -> it.setGroupCreation(creation));
    log.replyAfterWrites(Replies.OK, Replies.then(_ -> send(commits, done), done));
  }

  private void send(Map<PartitionId, Commit.Builder> commits, Consumer<Reply> done) {
    var failures = new ArrayList<Reply>();
    var gather = new Gather();
    commits.forEach(
        (partition, commit) ->
            broker.call(
                partition,
                Requests.write(Entry.newBuilder().setCommit(commit)),
                gather.part(Replies.then(_ -> {}, it -> failures.add(unstored(partition, it))))));
    gather.then(() -> done.accept(failures.isEmpty() ? Replies.OK : failures.getFirst()));
  }

  static Reply unstored(PartitionId partition, Reply reply) {
    return Replies.of(
        Status.OVERLOADED,
        "partition %s does not take a commit: %s %s"
            .formatted(partition, reply.getStatus(), reply.getReason()));
  }
}
