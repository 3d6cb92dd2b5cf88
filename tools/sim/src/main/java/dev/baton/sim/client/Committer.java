package dev.baton.sim.client;

import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Status;
import dev.baton.groups.AnswerRooms;
import dev.baton.groups.request.Asker;
import dev.baton.groups.routing.GroupClient;
import dev.baton.sim.check.Checks;
import dev.baton.sim.check.CommitsAreLinearizable.Register;
import dev.baton.sim.world.Violation;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;

/** Commits and fetches one group's offset on one partition, as a consumer that uses assign does. */
public final class Committer {
  private static final short VERSION = 8;
  private static final Errors REWIND_REFUSED = Errors.INVALID_COMMIT_OFFSET_SIZE;
  private static final Set<Errors> NO_ROOM =
      Set.of(Errors.INVALID_COMMIT_OFFSET_SIZE, Errors.GROUP_MAX_SIZE_REACHED);
  private static final long SMALL_HEAP_BYTES = 1 << 20;

  /** What a commit or a fetch came to. The offset counts only if there was no error. */
  public record Result(Errors error, long offset) {
    public boolean isOk() {
      return error == Errors.NONE;
    }
  }

  private final Clients clients;
  private final Checks checks;
  private final Register register;
  private final String topic;

  /** The group's name includes the topic's number, since a topic's name may be used again. */
  public Committer(Clients clients, PartitionId partition, int group) {
    this.clients = clients;
    checks = clients.checks();
    register = new Register("g" + partition.topic() + "-" + group, partition);
    topic = clients.topicName(partition);
  }

  public PartitionId partition() {
    return register.partition();
  }

  public PartitionId shard() {
    return PartitionId.shardOf(register.group());
  }

  /** Commits an offset that is higher than any before it. */
  public void commit(Connection through, Consumer<Optional<Result>> next) {
    long offset = clients.nextSerial();
    var partition =
        new OffsetCommitRequestPartition()
            .setPartitionIndex(partition().index())
            .setCommittedOffset(offset);
    var request =
        new OffsetCommitRequestData()
            .setGroupId(register.group())
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(partition))));
    checks.commits.committing(register, offset);
    checks.lateCommits.committing(this, register, offset);
    ask(
        through,
        request,
        response -> {
          var topics = ((OffsetCommitResponseData) response).topics();
          return new Result(
              Errors.forCode(topics.getFirst().partitions().getFirst().errorCode()), offset);
        },
        _ -> {
          clients.realm().trace().count("client: commits acknowledged");
          checks.commits.acknowledged(register, offset);
          checks.lateCommits.acknowledged(register, offset);
        },
        result -> {
          if (result.filter(Result::isOk).isEmpty()) {
            checks.lateCommits.givenUp(register, offset);
          }
          next.accept(result);
        });
  }

  public void fetch(Connection through, Consumer<Optional<Result>> next) {
    var topics =
        new OffsetFetchRequestTopics()
            .setName(topic)
            .setPartitionIndexes(List.of(partition().index()));
    var group =
        new OffsetFetchRequestGroup().setGroupId(register.group()).setTopics(List.of(topics));
    long startedAt = checks.commits.now();
    long startedAfterLateCommits = checks.lateCommits.now();
    ask(
        through,
        new OffsetFetchRequestData().setGroups(List.of(group)),
        response -> fetched((OffsetFetchResponseData) response),
        result -> {
          checks.commits.read(register, startedAt, result.offset());
          checks.lateCommits.read(register, startedAfterLateCommits, result.offset());
        },
        next);
  }

  private static Result fetched(OffsetFetchResponseData response) {
    var group = response.groups().getFirst();
    if (group.errorCode() != Errors.NONE.code()) {
      return new Result(Errors.forCode(group.errorCode()), 0);
    }
    var partition = group.topics().getFirst().partitions().getFirst();
    return new Result(Errors.forCode(partition.errorCode()), partition.committedOffset());
  }

  private void ask(
      Connection through,
      ApiMessage request,
      Function<ApiMessage, Result> decode,
      Consumer<Result> checkSuccess,
      Consumer<Optional<Result>> next) {
    ApiKeys api = ApiKeys.forId(request.apiKey());
    var header = new RequestHeader(api, VERSION, "sim", 0);
    GroupClient client = through.identity();
    through.<Result>ask(
        new About(partition(), api.name, register.group()),
        (server, done) ->
            server
                .groups()
                .handle(
                    client,
                    new Asker(Sender.SELF, /* sparedMs= */ 0, AnswerRooms.small()),
                    header,
                    request,
                    reply -> done.accept(decode.apply(reply))),
        result -> {
          if (checks.errors.isDoomed(partition())) {
            return;
          }
          if (result.isOk()) {
            checkSuccess.accept(result);
          } else {
            checkError(api, result);
          }
        },
        next);
  }

  private void checkError(ApiKeys api, Result result) {
    Errors error = result.error();
    if (error == REWIND_REFUSED && checks.commits.isOvertaken(register, result.offset())) {
      clients.realm().trace().count("client: overtaken commits refused");
    } else if (NO_ROOM.contains(error) && clients.realm().heapBytes() < SMALL_HEAP_BYTES) {
      clients.realm().trace().count("client: commits refused for want of room");
    } else if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
      checks.errors.refused(partition(), Status.NOT_FOUND, api);
    } else if (!(error.exception() instanceof RetriableException)) {
      throw new Violation("ErrorsAreTrue", register + " answered " + error + " to " + api);
    }
  }
}
