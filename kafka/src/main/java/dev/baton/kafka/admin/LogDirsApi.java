package dev.baton.kafka.admin;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import dev.baton.core.api.Broker;
import dev.baton.core.api.DiskUsage;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsPartition;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsResult;
import org.apache.kafka.common.message.DescribeLogDirsResponseData.DescribeLogDirsTopic;

/** DescribeLogDirs. A node has one folder, which goes by the name of its setting. */
public final class LogDirsApi {
  private static final String FOLDER = "data.dir";

  private final Mirror mirror;

  public LogDirsApi(Mirror mirror) {
    this.mirror = mirror;
  }

  public void serve(Exchange exchange, DescribeLogDirsRequestData request) {
    mirror.ask(
        Broker::diskUsage,
        (DiskUsage usage) -> exchange.guard(() -> exchange.answer(describe(usage, request))));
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
        .setPartitionSize(partition.bytes());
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
