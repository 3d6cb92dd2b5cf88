package dev.baton.kafka.metrics;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.jspecify.annotations.Nullable;

/**
 * Where one of Kafka's generated classes keeps its error codes. They share no accessor for those,
 * and Kafka's only general way to its {@code errorCounts} is to parse the whole answer again.
 */
final class ErrorFields {
  private static final ClassValue<ErrorFields> OF_CLASS =
      new ClassValue<>() {
        @Override
        protected ErrorFields computeValue(Class<?> type) {
          return new ErrorFields(type);
        }
      };

  private final Field[] codes;
  private final Field[] nested;

  private ErrorFields(Class<?> type) {
    codes = fieldsOf(type, field -> field.getName().matches("(?i).*errorCode"));
    nested = fieldsOf(type, field -> holdsMessages(field.getGenericType()));
  }

  /** Gives each error but {@code NONE}, at any depth of a message or a collection of messages. */
  static void forEachError(@Nullable Object part, Consumer<Errors> action) {
    if (part instanceof MetadataResponseData metadata) {
      visitMetadata(metadata, action);
    } else if (part instanceof Message message) {
      OF_CLASS.get(message.getClass()).visit(message, action);
    } else if (part instanceof Collection<?> messages) {
      for (Object message : messages) {
        forEachError(message, action);
      }
    }
  }

  /** All clients ask for Metadata in a move, and reflection would cost as much as encoding it. */
  private static void visitMetadata(MetadataResponseData answer, Consumer<Errors> action) {
    report(answer.errorCode(), action);
    for (var topic : answer.topics()) {
      report(topic.errorCode(), action);
      for (var partition : topic.partitions()) {
        report(partition.errorCode(), action);
      }
    }
  }

  private static void report(short code, Consumer<Errors> action) {
    if (code != Errors.NONE.code()) {
      action.accept(Errors.forCode(code));
    }
  }

  private void visit(Message message, Consumer<Errors> action) {
    try {
      for (Field field : codes) {
        report(field.getShort(message), action);
      }
      for (Field field : nested) {
        forEachError(field.get(message), action);
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read the fields of " + message.getClass(), e);
    }
  }

  /** A collection without a type argument is a generated one, and those all hold messages. */
  private static boolean holdsMessages(Type type) {
    return type instanceof ParameterizedType list
        ? holdsMessages(list.getActualTypeArguments()[0])
        : type instanceof Class<?> plain
            && (Message.class.isAssignableFrom(plain) || Collection.class.isAssignableFrom(plain));
  }

  private static Field[] fieldsOf(Class<?> type, Predicate<Field> wanted) {
    Field[] fields = Arrays.stream(type.getDeclaredFields()).filter(wanted).toArray(Field[]::new);
    Field.setAccessible(fields, true);
    return fields;
  }
}
