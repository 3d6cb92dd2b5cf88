package dev.baton.server.monitor;

import dev.baton.core.api.Census;
import dev.baton.core.api.Lookout;
import dev.baton.core.node.Node;
import dev.baton.core.proto.Vitals;
import java.util.List;
import java.util.function.Consumer;

/** Stands in until the core offers its lookout. Gauges read NaN meanwhile. */
public final class Unwired implements Lookout {
  public static Lookout lookout(Node node) {
    return new Unwired();
  }

  @Override
  public void census(Consumer<Census> done) {}

  @Override
  public void ownVitals(Consumer<Vitals> done) {}

  @Override
  public void allVitals(Consumer<List<Vitals>> done) {}
}
