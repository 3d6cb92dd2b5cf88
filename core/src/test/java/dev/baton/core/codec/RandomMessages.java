package dev.baton.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.Random;

/** Fills messages from their schemas, so a field that a codec has not heard of fails its test. */
record RandomMessages(Random random) {
  private static final int MAX_DEPTH = 4;

  <B extends Message.Builder> B fill(B message) {
    fill(message, 0);
    return message;
  }

  private void fill(Message.Builder message, int depth) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      boolean tooDeep =
          depth == MAX_DEPTH && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE;
      int rivals =
          field.getRealContainingOneof() == null
              ? 2
              : field.getRealContainingOneof().getFieldCount();
      if (tooDeep || random.nextInt(rivals) > 0) {
        continue;
      }
      if (field.isRepeated()) {
        for (int i = random.nextInt(3); i >= 0; i--) {
          message.addRepeatedField(field, value(message, field, depth));
        }
      } else {
        message.setField(field, value(message, field, depth));
      }
    }
  }

  private Object value(Message.Builder owner, FieldDescriptor field, int depth) {
    return switch (field.getJavaType()) {
      case INT -> random.nextInt() >> random.nextInt(Integer.SIZE);
      case LONG -> random.nextLong() >> random.nextInt(Long.SIZE);
      case FLOAT -> random.nextFloat();
      case DOUBLE -> random.nextDouble();
      case BOOLEAN -> random.nextBoolean();
      case STRING -> "é".repeat(random.nextInt(4));
      case BYTE_STRING -> {
        byte[] bytes = new byte[random.nextInt(1 << random.nextInt(16))];
        random.nextBytes(bytes);
        yield ByteString.copyFrom(bytes);
      }
      case ENUM ->
          field
              .getEnumType()
              .getValues()
              .get(random.nextInt(field.getEnumType().getValues().size()));
      case MESSAGE -> {
        Message.Builder inner = owner.newBuilderForField(field);
        fill(inner, depth + 1);
        yield inner.build();
      }
    };
  }
}
