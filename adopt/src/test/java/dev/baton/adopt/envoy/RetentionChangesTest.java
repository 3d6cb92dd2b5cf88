package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class RetentionChangesTest {
  private static final byte TOPIC = ConfigResource.Type.TOPIC.id();
  private static final KeptRetention PRESENT = new KeptRetention(Map.of(), Map.of());

  @Test
  void onlyWhatKafkaHasChangedIsFollowed() {
    var request = new IncrementalAlterConfigsRequestData();
    var answer = new IncrementalAlterConfigsResponseData();
    for (Errors error : List.of(Errors.NONE, Errors.POLICY_VIOLATION)) {
      var resource = new IncrementalAlterConfigsRequestData.AlterConfigsResource();
      resource.configs().add(op("retention.ms", OpType.SET, "1"));
      resource.configs().add(op("segment.ms", OpType.SET, "1"));
      request.resources().add(resource.setResourceType(TOPIC).setResourceName(error.name()));
      answer
          .responses()
          .add(
              new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                  .setResourceType(TOPIC)
                  .setResourceName(error.name())
                  .setErrorCode(error.code()));
    }
    assertThat(RetentionChanges.accepted(request, answer))
        .isEqualTo(Map.of("NONE", List.of(op("retention.ms", OpType.SET, "1"))));
    assertThat(RetentionChanges.accepted(request.setValidateOnly(true), answer)).isEmpty();
  }

  @Test
  void theOldRequestResetsWhatItLeavesOut() {
    var resource = new AlterConfigsRequestData.AlterConfigsResource();
    resource
        .configs()
        .add(new AlterConfigsRequestData.AlterableConfig().setName("retention.ms").setValue("1"));
    var request = new AlterConfigsRequestData();
    request.resources().add(resource.setResourceType(TOPIC).setResourceName("t"));
    var answer = new AlterConfigsResponseData();
    answer
        .responses()
        .add(
            new AlterConfigsResponseData.AlterConfigsResourceResponse()
                .setResourceType(TOPIC)
                .setResourceName("t"));

    List<AlterableConfig> ops = RetentionChanges.accepted(request, answer).get("t");
    assertThat(ops).contains(op("cleanup.policy", OpType.DELETE, ""));
    assertThat(RetentionChanges.valuesAfter(ops, PRESENT)).isEqualTo(Map.of("retention.ms", "1"));
    assertThat(RetentionChanges.accepted(request.setValidateOnly(true), answer)).isEmpty();
  }

  @Test
  void aPolicyIsEditedAsBatonHasIt() {
    assertThat(policyAfter(OpType.APPEND, "compact")).isEqualTo("delete,compact");
    assertThat(policyAfter(OpType.SUBTRACT, "compact, delete")).isEmpty();
  }

  private static String policyAfter(OpType type, String value) {
    return RetentionChanges.valuesAfter(List.of(op("cleanup.policy", type, value)), PRESENT)
        .get("cleanup.policy");
  }

  private static AlterableConfig op(String name, OpType type, String value) {
    return new AlterableConfig().setName(name).setConfigOperation(type.id()).setValue(value);
  }
}
