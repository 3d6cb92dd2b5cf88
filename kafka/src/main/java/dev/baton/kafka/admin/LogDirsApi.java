package dev.baton.kafka.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.baton.core.api.Broker;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterReplicaLogDirsRequestData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirPartitionResult;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData.AlterReplicaLogDirTopicResult;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;
import org.apache.kafka.common.protocol.Errors;

/**
 * DescribeLogDirs and AlterReplicaLogDirs. A node has one folder, which goes by the name of its
 * setting.
 */
public final class LogDirsApi {
  private static final String FOLDER = "data.dir";

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Detours detours;

  public LogDirsApi(Mirror mirror, MetadataCache metadataCache, Detours detours) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.detours = detours;
  }

  /**
   * A stand-in that cannot tell which node is meant must not pass its own disk off as that one's.
   */
  public void serve(Exchange exchange, DescribeLogDirsRequestData request) {
    if (detours.mayBeMeantForAnother(exchange.client())) {
      exchange.answer(unavailable());
      return;
    }
    mirror.ask(
        Broker::diskUsage,
        (DiskUsage usage) -> exchange.guard(() -> exchange.answer(describe(usage, request))));
  }

  /** Every replica is in the one folder already. Kafka's tool names it in its rollback files. */
  public void alter(Exchange exchange, AlterReplicaLogDirsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new AlterReplicaLogDirsResponseData();
    for (var folder : request.dirs()) {
      for (var asked : folder.topics()) {
        Topic topic = metadataCache.topic(asked.name());
        var results = new AlterReplicaLogDirTopicResult().setTopicName(asked.name());
        response.results().add(results);
        for (int index : asked.partitions()) {
          Errors error = folder.path().equals(FOLDER) ? Errors.NONE : Errors.LOG_DIR_NOT_FOUND;
          if (MetadataCache.partition(topic, index) == null) {
            error = Errors.REPLICA_NOT_AVAILABLE;
          }
          results
              .partitions()
              .add(
                  new AlterReplicaLogDirPartitionResult()
                      .setPartitionIndex(index)
                      .setErrorCode(error.code()));
        }
      }
    }
    exchange.answer(response);
  }

  /** Versions before 3 have only the folder's error. */
  private static DescribeLogDirsResponseData unavailable() {
    short code = Errors.BROKER_NOT_AVAILABLE.code();
    var folder = new DescribeLogDirsResult().setLogDir(FOLDER).setErrorCode(code);
    return new DescribeLogDirsResponseData().setErrorCode(code).setResults(List.of(folder));
  }

  private static DescribeLogDirsResponseData describe(
      DiskUsage usage, DescribeLogDirsRequestData request) {
    var folder = new DescribeLogDirsResult().setLogDir(FOLDER);
    if (usage.space().totalBytes() > 0) {
      folder.setTotalBytes(usage.space().totalBytes()).setUsableBytes(usage.space().freeBytes());
    }
    usage.partitions().stream()
        .filter(askedFor(request))
        .collect(groupingBy(DiskUsage.Partition::topic, mapping(LogDirsApi::describe, toList())))
        .forEach(
            (topic, partitions) ->
                folder
                    .topics()
                    .add(new DescribeLogDirsTopic().setName(topic).setPartitions(partitions)));
    return new DescribeLogDirsResponseData().setResults(List.of(folder));
  }

  private static DescribeLogDirsPartition describe(DiskUsage.Partition partition) {
    return new DescribeLogDirsPartition()
        .setPartitionIndex(partition.index())
        .setPartitionSize(partition.bytes())
        .setOffsetLag(partition.missingOffsets());
  }

  private static Predicate<DiskUsage.Partition> askedFor(DescribeLogDirsRequestData request) {
    if (request.topics() == null) {
      return _ -> true;
    }
    Set<TopicPartition> asked =
        request.topics().stream()
            .flatMap(
                topic ->
                    topic.partitions().stream()
                        .map(index -> new TopicPartition(topic.topic(), index)))
            .collect(toSet());
    return partition -> asked.contains(new TopicPartition(partition.topic(), partition.index()));
  }
}
