package dev.baton.core.state;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Snapshot;
import java.util.List;

/** The part of a partition's state that depends on its kind. */
public sealed interface Content permits DataContent, KeyedContent, CatalogContent, ControlContent {
  void writeTo(Snapshot.Builder snapshot);

  /** See {@link PartitionState#snapshotToEncode}. */
  default void lendTo(Snapshot.Builder snapshot) {
    writeTo(snapshot);
  }

  /** The payloads that the state speaks of, which are in the store. */
  default List<History> histories() {
    return List.of();
  }

  static Content of(Snapshot snapshot) {
    return switch (snapshot.getContentCase()) {
      case DATA -> new DataContent(Routes.partition(snapshot.getRoute()), snapshot.getData());
      case KEYED -> new KeyedContent(snapshot.getKeyed());
      case CATALOG -> new CatalogContent(snapshot.getCatalog());
      case CONTROL -> new ControlContent(snapshot.getControl());
      case CONTENT_NOT_SET -> throw new IllegalStateException("a snapshot of an unknown kind");
    };
  }
}
