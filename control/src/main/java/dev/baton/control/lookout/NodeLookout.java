package dev.baton.control.lookout;

import dev.baton.control.inquiry.Inquiries;
import dev.baton.core.api.Census;
import dev.baton.core.api.Lookout;
import dev.baton.core.call.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.Vitals;
import java.util.List;
import java.util.function.Consumer;

/** One node's {@link Lookout}. It costs nothing while nobody asks. */
public record NodeLookout(Host host, CatalogCopy catalog, Inquiries inquiries) implements Lookout {
  @Override
  public void census(Consumer<Census> done) {
    new CensusTaker(host, catalog).take(done, () -> census(done));
  }

  @Override
  public void ownVitals(Consumer<Vitals> done) {
    inquiries.ownVitals(done);
  }

  @Override
  public void allVitals(Consumer<List<Vitals>> done) {
    inquiries.vitals(host.directory().nodes(), done);
  }
}
