package dev.baton.control.move;

import dev.baton.core.history.CopyLimits;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.state.CatalogContent;
import java.util.function.Supplier;

/** The limits that the latest move sets on copies. */
public record MoveCopyLimits(Supplier<CatalogContent> catalog) implements CopyLimits {
  @Override
  public long bytesPerSecond() {
    return MoveScope.copyBytesPerSecond(catalog.get());
  }

  @Override
  public boolean isPaused(Route route) {
    Move move = catalog.get().move();
    return move.getState() == Move.State.PAUSED
        && route.getLeg().getCluster().equals(move.getTo())
        && Routes.hasHistoryOn(route, move.getFrom());
  }
}
