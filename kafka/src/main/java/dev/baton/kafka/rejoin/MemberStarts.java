package dev.baton.kafka.rejoin;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Request;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.StartAtEnd;
import dev.baton.groups.request.ClientCall;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import java.util.List;
import org.apache.kafka.common.message.ListOffsetsRequestData;

/**
 * Tells a coordinator that a member starts at the latest offset, so that it skips nothing if it
 * must rejoin. ListOffsets names no group, so only one on the member's own connection shows that.
 */
public final class MemberStarts {

  private MemberStarts() {}

  /** If the news is lost, the member's start only stays unknown. */
  public static void report(Mirror mirror, ClientProfile client, ListOffsetsRequestData request) {
    List<String> topics = client.uncommitted().topicsStartedAtEnd(request);
    if (topics.isEmpty()) {
      return;
    }
    var start =
        StartAtEnd.newBuilder()
            .setGroup(client.usage().group())
            .setMember(client.usage().memberId())
            .addAllTopics(topics);
    var call = GroupCall.newBuilder().setFormat(ClientCall.FORMAT).setStartAtEnd(start).build();
    mirror.call(
        PartitionId.shardOf(start.getGroup()),
        Request.newBuilder().setGroup(call.toByteString()).build(),
        _ -> {});
  }
}
